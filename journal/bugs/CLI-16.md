# CLI-16. A command succeeded without the output that a filter wrote late

## How it showed

`exec > >(sleep 1; tee log); echo hello` gave the status 0, and no output.

## Cause

The guest agent waited 250 ms for the children of a command that had ended, since a server never closes its output.

## Fix

After those 250 ms the guest agent looks for a filter: a child that writes to the output, and whose input is a pipe that has no writer left. It waits for one for up to 30 s. If a child still has the output open, the `end` event says so.

A job such as `(sleep 1; echo late) &` cannot be told from a server. Its output is still lost, and E2B's SDK does not show `outputOpen`.

## Test

    go test ./test/e2b -run TestHardCases/late-output
    go test ./test/agent -run TestACommandWaitsForItsFilters

## Cost

A few jobs pass for filters, and delay their command's end by 30 s: see [NEW-10](NEW-10.md). A command that leaves its output open costs one search of `/proc`.

## Review

The fix took `echo text | server &` for a filter, which is [NEW-10](NEW-10.md), and is mended. The output of `(sleep 2; echo late) &` is still lost.
To wait for it would hold up every `server &`. `TestTheOutputOfABackgroundJobArrives` is marked as expected to fail.

## Why no wait can mend the rest

Two things are wanted of a command that has exited. `server &` must return, and the result must have all that its jobs print. No rule gives both.
Suppose that a server which sleeps for a second at a time, for ever, returns after some time T. Take a job that does so N times, with N above T, and then prints.
Until T the two make the same system calls, and have the same timers.
To tell the two apart, the guest agent would have to know what a program will do. So it returns at T for that job too, and the SDK's result cannot be added to afterwards.

These were weighed, and not made:

- To wait until the output is closed loses nothing. But then `server &` never returns, and its timeout kills the server. [agent.md](../../docs/agent.md) promises that it is left running.
- A longer grace would pass the test, and fail for a job that sleeps a little longer. It would also delay every `server &`.
- To wait while a job computes or has a timer would hold up any server that polls, or is slow to start.
- A warning in `stderr` would change the output of every command that starts a server.

Only the user knows which is meant, and can say so: a command that ends with `wait` gets all of its jobs' output.

## The rest, fixed

The output need not be lost just because the command has returned. It is now kept, and `exec` says where: see [late-output](../late-output.md).
`TestTheOutputOfABackgroundJobArrives` has lost its mark. It demanded the output in the command's own result, which no system can give.
It now demands that `exec` says so, and that both `Connect` and `torpor actor output` give the output, after a move.
