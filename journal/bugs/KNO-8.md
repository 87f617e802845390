# KNO-8. A move that was refused put the actor to sleep in the middle of its hold

## How it showed

A move named a node that had no room, and got `not_delivered`. The actor, which had a hold of an hour, was then asleep, and stayed so.

## Cause

Between the move's pause and its wake, the hold was only in the router's memory. Nothing resumed the actor if the wake failed.

## Fix

The hold is in the record: see [REQ-2](REQ-2.md). A router whose move fails resumes the actor on any node. If that router dies, the actor's timer does it.

## Test

    go test ./internal/router -run TestAnActorWhoseMoveIsRefusedGoesOnWithItsHold
    go test ./test -run TestARefusedMoveLeavesTheHoldInForce

## Cost

The actor still sleeps while the move waits. After a minute its timer may wake it elsewhere, and a move that is still waiting then pauses it again.

## Review

It held. Its unit test fails if the router does not resume the actor after the refusal.
