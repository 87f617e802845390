# NEW-140. A drain lost the hold if the old node died between its two steps

## How it showed

It was found by reading, and the audit's inventory called it D18. The actor slept until somebody called it.

## Cause

A drain releases an actor and then resumes it elsewhere. Between the two, the hold was only in the memory of the draining node.

## Fix

The hold is in the record, and the actor has a timer from before its release. See [REQ-2](REQ-2.md).

## Test

    go test ./internal/router -run 'TestAHoldOutlivesANodeThatDies'
    go test ./internal/service/timer -run TestTheTimerOfAnActorThatGaveWayFiresUntilItIsNoLongerNeeded

## Cost

After such a death the actor sleeps for about 10 s, and that time counts against its hold.

## Review

It held. Its tests fail if a wake does not take up the hold in the record.
