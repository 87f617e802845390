# CNX-12. ssh dropped a command's late output

## How it showed

A model that tested the clients found it. `(sleep 1; echo late) & echo early` printed only `early`, with the status 0.

## Cause

The session ended 250 ms after its command, as `exec` does, but with no notice.

## Fix

A session that has no terminal lasts until its output is closed, as under sshd. With a guest agent that cannot wait for that, it ends as before.

## Test

    go test ./test/agent -run TestSSHNeedsNoServerInTheActor

## Cost

One more request for each command. `ssh HOST 'server &'` now returns only if the server's output is redirected.
