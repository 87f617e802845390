# KB-19. Two fast clocks pause an E2B sandbox early

## How it showed

A model that read the journal listed it. It is also KD-20, and is what [NEW-649](NEW-649.md) leaves.

## Cause

A pause by a timeout needs only the wall clocks of the two nodes that last wrote the service clock.

## Fix

It is open. An outage counts towards such a pause, and only wall clocks can measure an outage. So two clocks that are an hour fast leave the same state as an outage of an hour:
the test's two cases have the same inputs, and want opposite results. NEW-649 has three designs that were tried. A pause loses nothing, and a deletion still waits for the service clock.

## Test

    go test ./internal/daemon/timer -run TestOneFastClockStopsNoSandboxsWork

## Cost

None.

## Review

A model that tested the fixes found that argument sound only across a real outage. Nodes that have run all along could see a step of their wall clocks against their monotonic ones. That has not been tried.
