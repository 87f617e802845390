# KB-19. Two fast clocks pause an E2B sandbox early

## How it showed

A model that read the journal listed it. It is also KD-20, and is what [NEW-649](NEW-649.md) left.

## Cause

A pause by a timeout needed only wall clocks, because an outage was to count towards it, and only they can measure one.

## Fix

A pause now waits for the service clock, as a kill does. So outages no longer count.

The first fix kept that rule. Each node compared its wall clock with its monotonic one, and the service clock kept the largest step forward that a writer had seen (`Stepped`, `wallStep`).
It could not see a clock that was set while its node was down, since that leaves exactly what an outage does. And a step soon after an outage made a paused sandbox read as running again.
All of it is deleted, with the wall times in the service clock and the wait for a second node's opinion.

Whether the timeout has run out is settled when a workspace is read. It used to be asked again at each use, and so a step between the two could still pause it.

## Test

    go test ./internal/registry -run 'TestAPauseByTimeoutIsNeitherEarlyNorUndone|TestAStepOfTheWallClockAfterARead'

## Cost

After an outage, a sandbox runs for the time that it had left. Each read of a workspace whose end has passed makes one more read of the registry.
