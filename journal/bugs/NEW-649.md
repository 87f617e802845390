# NEW-649. A sandbox that a fast clock has paused is called running

## How it showed

It is what remains of [NEW-648](NEW-648.md). Nodes with the right time say that the sandbox is running, but its work and its guest's timers wait for a `connect` or a `setTimeout`.

## Cause

Each node decides by its own wall clock whether a timeout has paused a sandbox, and the pause is not written in the workspace.

## Fix

It is open. Two fixes were built in package `registry`, as far as the suspension of a guest's timer, and tried in its tests. Neither was kept.

1. **The timer is due again at the workspace's end.** In a pause by a timeout, `SuspendIfPaused` moved the timer to `Ends`, and did not suspend it.
   A node with the right time then found nothing due a minute before the end, so the sandbox still stood still for all the time in which it was called running.
   And to the node that had paused it, the end had passed: it claimed and wrote the timer again at each of 20 looks, as it would for any sandbox that a timeout has paused.
   `TestAGuestsTimerWaitsForTheEndOfItsWorkspacesPause` failed for that. To treat the wake timer likewise would pass the test below, and have both faults.
2. **The pause is written in the workspace.** The write that suspends a timer also set a field `TimedOut`, which `IsPaused` heeded and `SetTimeout` cleared.
   The test below then passed, once its setup kept that field. But a sandbox with an hour left was paused at every node, and a paused sandbox without `autoResume` refuses calls.
   So one wrong clock would refuse calls that run today. A `connect` for five minutes, as the test imitated it, also cut that hour to five minutes.

A third was not built. To have the pause wait for the service clock would let a sandbox run, after an outage, while `getInfo` says that it is paused.

## Test

    KNOWN_BUGS=fail go test ./internal/registry -run TestASandboxThatAFastClockHasPausedIsNotCalledRunning

## Cost

Nothing has changed.

## Review

The account of the two attempts was only read. They changed no code.
