# NEW-410. After a crash in a swap of timers, a guest could move none of its 64

## How it showed

The reviewer of [NEW-313](NEW-313.md) found it on a real cluster. A guest with 64 timers answered `t0=off, u=1h`, and exited before that was saved.
From then on even `t5=2h` got `Torpor-Timer-Error: an actor has at most 64 timers`. Without the crash it did not.
A timer that repeats is set again in the answer to its own call, where nobody sees the refusal, so it would have ended. That breaks promises 119 and 124.

## Cause

It came with the fix of NEW-313, which allows such a swap. A crash leaves both the cancelled timer and the new one, which makes 65 names, and every change was then refused.

## Fix

A change is refused for its names only if it also adds to their number (`checkGuestLimits` in `internal/registry/guest_timers.go`).
The name that the crash has left still counts against a new one, which is [NEW-411](NEW-411.md).

## Test

    go test ./internal/router -run TestACrashInASwapOfTimersLetsTheOthersBeMoved

The first case was run again on a real cluster. The move was accepted, and a further name was still refused.

## Cost

Crashes can leave an actor with more than 64 names, as they could before this fix. The limit on versions bounds them.

## Review

Somebody who did not write the fix read it, ran no cluster, and found no fault. Both counts are made of the same set of timers, within
one change, so a change cannot raise the number of names once that is 64 or more. The limit on versions is checked as before.
