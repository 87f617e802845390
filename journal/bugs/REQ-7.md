# REQ-7. A guest that ended many streams and then computed could not be preempted

## How it showed

One thread closed 60 streams that had no length, and then computed. A bystander on the same worker was refused after 30 s.

## Cause

For each stream the sentry waited a second to see whether that thread would fail, while the node held the sandbox's lock. A preemption waited behind them all.

## Fix

With gVisor's patch 0170 the sentry answers at once, and may say that it does not know yet. The node asks again without the lock, and the second counts from the hang-up.

## Test

    go test ./test/requestpath -run TestAGuestThatEndedManyStreamsSharesItsWorker

## Cost

The end of such an answer may come up to 100 ms after the verdict is known. The sandbox build changes.

## Review

A second engineer read the fix, and found no hole in it. No new attack was run. The reproduction is unchanged but for its mark.
