# KB-28. A caller whose save has failed keeps its parked callee out of RAM

## How it showed

The review of [NEW-100](NEW-100.md) suspected it. In a test of the scheduler, no room was made for the callee in ten minutes. Room was made if the caller's save had not failed.
That the caller is not saved again meanwhile is known only from reading. It was not run on a cluster.

## Cause

A guest whose save has failed cannot leave RAM, and is not saved again until its response begins. That response waits for the callee.

## Fix

A guest that has a call open, and cannot be saved before its response, now steps aside all the same, with a local cut, as any guest in a request does. The rules for saves have not changed.
If that cut fails too, the guest stays in RAM for 30 s, as after a failed lowering.

## Test

    go test ./internal/router -run TestACallerThatCannotBeSavedMakesRoomForItsCallee
    go test ./internal/policy/... -run TestACallerWhoseSaveHasFailed

The scheduler's test gave the caller a state that a node does not report in such a request. It now has the one that a node reports, so the first test above is the one that shows the fix.
[A second reader](../breaking-grants.md#the-changed-tests) agreed, and confined the fix to guests that have a call open.

## Cost

Such a guest's unsaved pages spill to the node's disk. If its callee cannot be saved either, it keeps the RAM, and the caller stands still until a save succeeds.
