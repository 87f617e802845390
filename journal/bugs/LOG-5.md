# LOG-5. A slow call of one timer held up the actor's other timers

## How it showed

A model that tested the core protocol found it. A concurrent guest took 14 s over one call, and its next timer fired 12 s late. An expiry waited in the same way.

## Cause

A claim covered all of an actor's timers, and ended only at the answer.

## Fix

A quarter of a second after the last delivery, the claim is narrowed to the timers whose calls are open (`Timers.Narrow`). So is that of a later firing which only repeats such a call's id.

## Test

    go test ./internal/service/timer -run TestASlowCallHoldsUpNoLaterTimer

## Cost

One more write to the registry for a call whose answer takes over 250 ms.
