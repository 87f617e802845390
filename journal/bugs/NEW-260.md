# NEW-260. Dozens of threads that leak at once could outrun a sentry that got no processor

## How it showed

The author of the fix of [NEW-157](NEW-157.md) wrote its test. Two hundred threads begin to fill pages that are mapped already, and the sentry is stopped.
The host kills the sandbox, and the guest is rolled back, where it should have lost one process.

## Cause

Each runnable thread can fill about 15 MiB before it waits for the sentry. The cgroup has room for about eight such threads, and four more for each processor.
A smaller crowd can pass the node's ceiling, which ends the guest if the sentry then gets no processor for 5 s.

## Fix

A process has only one host thread for each of the guest's processors. But those took one task after another from a queue, with no word to the sentry.
Patch 0410 lets only two tasks for each host thread into that queue. A task that now waits in the sentry would have waited in the queue, so nothing runs later for it.
In five runs, the test's guest had 103 to 176 MiB when its sentry ran again.

That is a bound for each process. Dozens of processes that all fill pages which they mapped earlier, at once, can still outrun a sentry that gets no processor.
We weighed two bounds for the whole guest, and built neither:

- To let only so many tasks run at once would let tasks that wait for a page from the store keep all others from running.
- To map single pages once 128 MiB are mapped and untouched would make a fault of every page, for any guest with many processes or a sparse heap.

A model that worked on the sandbox later tried to show what is left. It had 36 or 40 processes begin to fill 64 MiB each, in a guest of 256 MiB, and stopped the sentry for 3 s once they had taken 32 MiB.
In six runs the guest lived, with 186 to 275 MiB. Not all the processes may have begun by then, so that does not show the case to be impossible.
Another had 48 such processes spin on a flag in shared memory, so that all began together, on four cores. It stopped the sentry for 7 s once the guest had 200 MiB.
In three runs the guest lived, with 294 to 374 MiB. The case has never been seen, so no test is marked with it.

## Test

    go test ./internal/sandbox/gvisor -run TestACrowdOfLeaksDoesNotOutrunAStarvedSentry

## Cost

Each system call takes and frees a place in a channel. We have not measured that.
