# CLI-11. `torpor actor exec` hung if its router froze while the command ran

## How it showed

`TORPOR_ROUTERS` listed other routers, and the one in use was stopped with `SIGSTOP`. The command ended after 5 s, and `exec` had not ended after 100 s.

## Cause

The client watched a router only until an answer began, and then read the stream with no limit.

## Fix

The client of the guest agent marks its calls with `client.Resumable`. For those the router is watched until the answer is closed. If it is silent while another is not, the answer is broken off, and the stream is resumed through the next router.
Other answers are not broken off, since their callers could not ask for the rest.

## Test

    go test ./test/agent -run TestExecGoesRoundARouterThatFreezesInTheMiddle

## Cost

A client that knows several routers makes a health check every 2 s for each open stream.

## Review

Both callers of `send` were read: a stream and a download go on where they were, and a plain call reports a lost answer. So a router that is wrongly taken for frozen costs what a move does.
