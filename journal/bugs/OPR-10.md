# OPR-10. An export took its timers later than its memory

## How it showed

A model that tested the operator's tools found it. The exporting router stalled, and a later request cancelled a timer. The imported guest then waited for a timer that it did not have.

## Cause

The router listed the timers after the checkpoint had been pinned. It also listed those of requests that a crash had undone, and those that the guest had cancelled.

## Fix

Whoever pins the checkpoint lists the timers that it remembers (`timersOfHead`), and stores them in the export's record in the same step. A timer leaves the registry only after a later commit, which cannot come between the two.

## Test

    go test ./internal/registry -run TestAnExportHasTheTimersOfItsMemory

## Cost

An export's record is about 80 bytes larger for each timer.
