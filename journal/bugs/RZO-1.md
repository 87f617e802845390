# RZO-1. A rewind to a snapshot from before format 8 lost a timer that an earlier rewind had brought back

## How it showed

A model that reviewed [COR-5](COR-5.md) took it from that fix's own list of costs. On one node that was upgraded from format 7, 6 actors of 6 lost the timer with that fix. None did without the first rewind, on the release before, or now.

A guest sets a timer and is snapshotted under format 7, and again under format 8. It is rewound to the second snapshot, and then to the first. Its guest remembers the timer, which is gone.

## Cause

A rewind that has no list of timers removes those from after its checkpoint. COR-5's fix gave each timer that a rewind brought back the epoch of that rewind, so it always counted as newer.
It needed that because a node cannot tell an empty list from none.

## Fix

A snapshot's and a fallback's timers keep the epochs in which they were set. An export's have none, as before.

The key that keeps a snapshot during a rewind now says whether the snapshot has a list. The node reads that key already, so no message changes, and an older release ignores the field.

## Test

    go test ./internal/registry -run TestARewindTellsAnOldSnapshotFromOneWithNoTimers

It also takes over the last check of `TestASecondRewindLeavesNoTimerThatTheFirstBroughtBack`, which had no such key.

## Cost

During an upgrade, a rewind to a snapshot with no timers can leave one that an earlier rewind brought back, if its router or its node is of the older release. That is as it was before COR-5's fix.

## Review

Another model made 121 rewinds to snapshots and fallbacks, at random among moves, forks and 41 imports. After each step, the timers were those that the guest remembered.
The check that was moved is as strict: it fails if the key's new field is ignored.
