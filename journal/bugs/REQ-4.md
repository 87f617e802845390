# REQ-4. A failed answer with no length passed for whole if its guest shared a worker

## How it showed

A child sent 12 MiB with no length, hung up, cleaned up for 0.7 s and failed. Beside a neighbour that computed, the client got a proper end.

## Cause

The sentry took any wait of the task that had hung up to mean that it had gone on to other work, and a preemption was such a wait.

## Fix

With gVisor's patch 0170, the wait for a worker does not count. The second that a task is given is now its own processor time, so the time in which it is stopped does not count either.

## Test

    go test ./test/requestpath -run TestAFailedAnswerIsBrokenOffThoughItsGuestIsPreempted

## Cost

On a busy node, the end of such an answer can wait for more than a second. The sandbox build changes.

## Review

A second engineer read the fix, and found no hole in it. No new attack was run. The reproduction is unchanged but for its mark.
