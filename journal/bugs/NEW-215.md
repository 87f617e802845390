# NEW-215. After a stop of the whole cluster, an actor with a hold woke with no request

## How it showed

An actor had a hold of an hour when its cluster was stopped. Fifteen seconds after the next start it was awake, though nobody had called it.
The documents had always said that such a stop ends holds. The bug came with the fix of [REQ-2](REQ-2.md), and was found in its review.

## Cause

The release wrote the hold in the actor's record, and set the timer that guards it. Nothing took it out when no other node could go on with it.

## Fix

A node that is stopping, and finds that no other node serves, ends the hold in the record as a pause would. The timer then finds nothing to do. The documents say again what they said before.

## Test

    go test ./test -run TestAStopOfTheWholeClusterEndsAHold
    go test ./internal/router -run TestWhatEndsTheHoldInARecord

## Cost

Such a stop makes one more read and one more write of the registry for each actor with a hold. If the registry does not answer within 30 s, the stop goes on and the hold stays.

## Review

It was read, and not run again. The hold is ended by a comparison of the record, and only for the same actor with the same hold, while no node holds it. No fault was found.
