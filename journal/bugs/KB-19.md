# KB-19. Two fast clocks pause an E2B sandbox early

## How it showed

A model that read the journal listed it. It is also KD-20, and is what [NEW-649](NEW-649.md) leaves.

## Cause

A pause by a timeout needs only the wall clocks of the two nodes that last wrote the service clock.

## Fix

It was at first left open, since an outage counts towards such a pause, and only wall clocks can measure an outage. A model that tested the fixes found that argument sound only across a real outage.

A node now compares its wall clock with its monotonic one, and the service clock keeps the largest step forward that any of its writers has seen (`Stepped`).
A workspace whose timeout seems to have run out is given that much more, but never more than the service clock has left (`decoder` in `internal/registry/timeouts.go`). Routers and timers both go by that.
A node also goes by its own step at once, before any writer has noted it. In a cluster that has seen no step, nothing changes.

Clocks that are set forward while their nodes are down are not seen, and nor is a step on only those nodes that do not write the service clock, once they restart.
If every node was down, no fix is possible: the nodes find exactly what an outage leaves.

## Test

    go test ./internal/registry -run TestClocksThatWereSetForwardPauseNoSandbox

It replaces the marked case of `TestOneFastClockStopsNoSandboxsWork`, which had the same inputs as that test's case of an outage, and wanted the opposite result.
The step is pretended. It has not been tried with a real one, since that would set the clock of the whole machine.

## Cost

Each read of a workspace that its timeout has paused makes one more read of the registry. `Stepped` never falls, so after a step of an hour, pauses count later outages short by up to an hour.
A machine that was suspended looks like a step, so that time no longer counts towards a pause.

## Review

A second engineer agrees that the marked case was wrong, since no code could pass both it and the case of an outage. Its replacement was less strict, as it fired no timers.
So `TestOneFastClockStopsNoSandboxsWork` has the case again, with a step noted in the service clock. Both tests fail without the fix. The comparison of the two clocks in `wallStep` was only read.

By reading, a timeout's pause is no longer final. If a sandbox timed out in an outage, and one node's clock is then set forward by more than it is overdue, the other nodes take it for running until its service time is up. That was not reproduced.

## Still open

`TestAPauseByTimeoutIsNeitherEarlyNorUndone` shows both cases that are left, with a pretended step. Its first has the inputs of an outage, so it shows the bug, and cannot pass while an outage counts towards a pause.
The second would need the pause to be written down by whoever first reads it, which makes a write of each such read. That was not built.
