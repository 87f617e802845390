# NEW-160. A stream with no reader lost its output after 60 s

## How it showed

The audit's inventory called it G14. Its other half, a failed upload, is [CLI-15](CLI-15.md).
If a move cut a command's response and no other came for 60 s, the guest agent gave the full stream up, and the handle ended with `data_loss`.

## Cause

The guest agent cannot tell a client that has gone from one that is late, and took 60 s for the answer. Our clients are later than that in two ways.
They try to resume for five minutes, for instance behind a slow request to one of the sandbox's ports. And while they wait for their own slow reader, they do not notice the cut at all.

## Fix

A client that sends `Agent-Releases` says when it has lost interest. So the guest agent now keeps its stream for 7 minutes after it last heard of it, which is longer than the router tries.
The router and the Go client call `Keep` each minute while they wait for their reader, so a slow reader may take any time.

A pause through another router ends handles without releasing their streams. The router therefore sends a count of pauses with each call, and older streams get only the 60 s.

A client that cannot reach the guest agent at all for 7 minutes still gets `data_loss`. Some limit must stay: the process of a client that has died would otherwise wait for ever, or fill the actor's disk with its output.

## Test

    go test ./internal/agent -run TestAFullStreamWaitsForAsLongAs
    go test ./internal/gateway/e2b -run TestTheGuestAgentHearsOf
    go test ./client/agent -run TestASlowCaller

## Cost

If a client or its router dies, a process that prints 2 MiB more may wait once for up to 7 minutes, in place of one. A handle that connects to it meanwhile gets no output until then.
A reader that is stuck costs one request a minute.
The guest agent's protocol has a new call and a new header. An existing actor keeps its old guest agent, and so the 60 s.

## Review

The guest agent's test fails without the longer wait, and the Go client's without `Keep`. Sleeps, forks and a stale count of pauses were followed through the code, and none loses output silently.
A handle that outlives a short pause through another router may get only the 60 s, and then `data_loss`. A pause is allowed to end it.
