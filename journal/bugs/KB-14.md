# KB-14. A guest that exited soon after each wake undid its answers, until its third exit

## How it showed

It is what [NEW-420](NEW-420.md) left, and the engineer who fixed that recorded it.

## Cause

An answer that is not durable leaves before a checkpoint holds it, and an exit is a crash. The probation began only at the third exit.

## Fix

The probation begins at the first. We had tried that, and dropped it because `crash_loop` then showed after any single exit. The two are now apart, and `crash_loop` still needs three.

Until its first exit, nothing tells such a guest from a sound one. That exit is a crash like any other, which is counted and listed: F1 of [the failure model](../../docs/architecture.md#the-failure-model).
Only making every answer of every guest durable would prevent it, and a client can ask for that with `Torpor-Durable`.

## Test

    go test ./internal/router -run 'TestAGuestThatAnswersBeforeEachExit|TestAnAnswerThatAGuestsFirstExitUndoes'

## Cost

After any exit, each answer costs a save until the guest has lived for twice the time that it lost, plus a second.

## What it brought to light

With the earlier probation, a checkpoint came between a guest's rollback and its next `epoll_wait`, and the guest missed the rise of `/proc/torpor/generation`.
A save asks each watched file for its events, and such a file reports a change only once. Any checkpoint at that moment had always done so. Patch 0431 has the save look without taking the event.
