# NEW-260. Dozens of threads that leak at once can outrun a sentry that gets no processor

This bug is open.

## How it showed

The author of the fix of [NEW-157](NEW-157.md) wrote its test. Two hundred threads begin to fill pages that are mapped already, and the sentry is stopped.
The host kills the sandbox, and the guest is rolled back, where it should have lost one process.

## Cause

Each runnable thread can fill about 15 MiB before it waits for the sentry. The cgroup has room for about eight such threads, and four more for each processor.
A smaller crowd can pass the node's ceiling, which ends the guest if the sentry then gets no processor for 5 s.

## Fix

NEW-157's is as far as we got. We weighed two hard bounds, and built neither:

- To let only so many tasks run at once would let tasks that wait for a page from the store keep all others from running.
- To map single pages once 128 MiB are mapped and untouched would make a fault of every page, for any guest with many processes or a sparse heap.

## Test

    KNOWN_BUGS=fail go test ./internal/sandbox/gvisor -run TestACrowdOfLeaksDoesNotOutrunAStarvedSentry

## Cost

None.
