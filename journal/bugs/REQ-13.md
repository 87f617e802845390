# REQ-13. A pause that was answered during a drain did not end the hold

## How it showed

A drain released an actor that had a hold of an hour. A pause through another router found no holder, and answered 200. The drain then woke the actor on another node, where it ran on.

## Cause

The draining node had the hold only in its memory, and the pause of a sleeping actor wrote nothing that it could see.

## Fix

The hold is in the record, and the pause clears it there. See [REQ-2](REQ-2.md).

## Test

    go test ./internal/router -run TestAPauseEndsAHoldThatADrainIsHandingOver

## Cost

Such a pause costs one write to the registry.

## Review

It held. E2B's pause, a timeout's pause and the pause for a larger disk all go through the same step of the router.
