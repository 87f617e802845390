# NEW-141. A drain's resume overrode a pause that came between the drain's two steps

## How it showed

It was found by reading, and the audit's inventory called it D19. [REQ-13](REQ-13.md) is the same bug, with the pause a little later.

## Cause

The drain's resume woke the actor whatever had happened since the release.

## Fix

That resume wakes an actor only while its record has a hold, and a pause clears the hold. See [REQ-2](REQ-2.md).

## Test

    go test ./internal/router -run TestAPauseBetweenTheTwoStepsOfADrainEndsTheHold

## Cost

It costs nothing more.

## Review

It held. Its test fails if the drain's resume does not look at the record's hold.
