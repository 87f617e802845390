# NEW-144. Guests that were slow to answer their timers made everybody's timers late

## How it showed

Timers were seen 126 and 221 s late, and E2B's timeouts were late with them. The audit's inventory called it D21. No earlier fix covered it: in the test below, 256 slow guests kept another timer from firing.

## Cause

A node fires 256 timers at once, and each kept its slot until its guest had answered, for up to 15 s.

## Fix

A slot now bounds only the wakes. A timer that has taken 250 ms gives its slot up as soon as its actor is awake, or is found to keep crashing. The calls in progress are then bounded by the actors that the nodes can hold.

## Test

    go test ./internal/service/timer -run TestGuestsThatAreSlowToAnswerTheirTimersDelayNoOther

## Cost

A timer that is slow costs a read of the registry every 250 ms until its actor is awake.

Timers still fire in the order of their times, about a thousand a second on a node at most, and the slots are not shared out among tokens. While 256 timers wait for workers, later ones wait too, even those that need none.

## Review

It held, and its test hangs without the fix. A slot is free once the actor has a holder, which may be before its restore has ended, so the workers bound those restores.
