# NEW-1170. A timer fired though its guest had cancelled it

## How it showed

[The check of the promises](../promises-check.md) broke its rule `withdrawn-timer-does-not-fire`. A guest cancelled a timer that was already due, while no save could end.
The timer's first call was refused, and its second ran just after the cancellation's durable answer.

## Cause

`Timers.Failed` wrote the retry as a copy of the timer as it had been claimed. That erased the mark of a cancellation that had come meanwhile.

## Fix

The retry keeps that mark.

## Test

    go test ./internal/registry -run TestAFailedCallDoesNotUndoItsTimersCancellation
