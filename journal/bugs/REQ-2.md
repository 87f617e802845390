# REQ-2. A move lost the actor's hold if another router had a request for that actor meanwhile

## How it showed

An actor had a hold of ten minutes, and a client of another router was using it. A move answered 200, and fifteen seconds later the actor was asleep. That happened in 7 of 8 moves.

## Cause

A move is a pause and then a wake, and between them the hold was only in the router's memory. The other request woke the actor with no hold. The move paused it again, and kept the empty hold of that second pause.

## Fix

A hold now lives in the actor's record. The same change fixes [REQ-13](REQ-13.md), [KNO-8](KNO-8.md), [NEW-140](NEW-140.md) and [NEW-141](NEW-141.md).

- The step that releases an actor in the middle of a hold writes it in `Record.Hold`. Whichever wake comes next goes on with it, and no message carries a hold any more.
- The record keeps the hold until the new incarnation's first commit, so a wake that fails, or whose node dies, does not lose it. A guest that crashes does.
- A pause of a sleeping actor clears the hold. A wake is conditional on the record that it read, so one of the two comes first.
- Before the release, the actor gets the timer `come-back`, which has it woken if nobody else has done so after 10 s, or by the end of a move's wait. An actor that gave way already had that timer.

## Test

    go test ./internal/router -run 'TestAMoveKeepsTheHoldThoughARequestComesMeanwhile|TestARequestThatWakesAnActorGoesOnWithItsHold'
    go test ./test/requestpath -run TestAnActorThatIsInUseMovesWithItsHold

## Cost

The record has a new optional part, and the protocol between nodes is now v4. Each release in the middle of a hold costs one more write to the registry, and the timer at least two more later.

The record has the end of the hold as a time of day, where the message had a duration. So if two nodes' clocks disagree, a hold that moves is longer or shorter by that much, though never longer than `--max-busy`.

## Review

The fix let a hold outlast a stop of the whole cluster, against the documents. That is [NEW-215](NEW-215.md), and is mended.

A hold in the record was tried against a reboot, a crash, a fork, and a deletion followed by a new actor of the same id: see `TestWhatEndsTheHoldInARecord` and `TestAForkLeavesTheHoldWithItsSource`. It held.
A rebuild, a snapshot and E2B's pause were only read. The timer `come-back` does not count against a guest's 64 timers, and a client cannot delete it, because both rules look only at a guest's own timers.
