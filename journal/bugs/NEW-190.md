# NEW-190. A move took a guest that had been preempted for one that had read its answer

It is what [NEW-71](NEW-71.md) left.

## How it showed

A guest computed with an answered connection open, and shared its worker with another. Its move went ahead after 3.6 s, though it had never blocked. Alone on its worker, it was waited for until the deadline.
So the fix of NEW-71 did not hold on a crowded node, which is where guests are short of processor time.

## Cause

A guest that is stopped counts as blocked until its sentry says that a task has work. After a preemption that news comes through a pipe, and may come later than the node's next decision.

## Fix

Only a stop that found all tasks blocked shows that the guest has read its answer. A guest that was preempted is continued, even if it seems to have no work, until it is stopped in that way.

## Test

    go test ./internal/router -run TestAMoveDoesNotTakeAPreemptedGuestForOneThatHasRead

It failed before the fix. The move of the real guest above now waits until its deadline.

## Cost

The cost of NEW-71 now applies on a crowded node too.

## Review

It was read, and not run again. A preempted guest is continued only while it has to leave and may have an unread answer, and that ends with the time that it has to read.

## Since then

A checkpoint now [keeps unread bytes](../unread-bytes.md). That has replaced this guess at when a guest has read its answer, and the tests of that guess.
