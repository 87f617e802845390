# NEW-649. A sandbox that a fast clock has paused is called running

## How it showed

It is what remains of [NEW-648](NEW-648.md). Nodes with the right time say that the sandbox is running, but its work and its guest's timers wait for a `connect` or a `setTimeout`.

## Cause

Each node decides by its own wall clock whether a timeout has paused a sandbox, and the pause is not written in the workspace.

## Fix

The node that fires a sandbox's timers no longer stops its work on its own clock's word. The nodes that write the service clock also note their wall clocks there,
and it keeps the time that the last two have both reached. A timeout stops the work once that time, or the service clock itself, has passed it.

If neither has, the node waits until the service clock has moved by a second, so that a note from before an outage is not taken for a second opinion.
If they still disagree, the sandbox's timers fire as usual, and its pause is put off. If the service clock stands still for 3 s, the node goes by its own.
So an outage still counts for a pause, as e2b.md says. The router whose clock is fast still calls the sandbox paused, and so does any cluster with two fast clocks.

Two earlier fixes were built in package `registry`, as far as the suspension of a guest's timer, and tried in its tests. Neither was kept.

1. **The timer is due again at the workspace's end.** In a pause by a timeout, `SuspendIfPaused` moved the timer to `Ends`, and did not suspend it.
   A node with the right time then found nothing due a minute before the end, so the sandbox still stood still for all the time in which it was called running.
   And to the node that had paused it, the end had passed: it claimed and wrote the timer again at each of 20 looks, as it would for any sandbox that a timeout has paused.
   `TestAGuestsTimerWaitsForTheEndOfItsWorkspacesPause` failed for that. To treat the wake timer likewise would pass the test of that time, and have both faults.
2. **The pause is written in the workspace.** The write that suspends a timer also set a field `TimedOut`, which `IsPaused` heeded and `SetTimeout` cleared.
   The test of that time then passed, once its setup kept that field. But a sandbox with an hour left was paused at every node, and a paused sandbox without `autoResume` refuses calls.
   So one wrong clock would refuse calls that run today. A `connect` for five minutes, as the test imitated it, also cut that hour to five minutes.

A third was not built. To have the pause wait for the service clock would let a sandbox run, after an outage, while `getInfo` says that it is paused.

## Test

    go test ./internal/service/timer -run TestOneFastClockStopsNoSandboxsWork

The first test set up the timers by hand, as a node had left them after an early pause, so no fix that prevents that pause could pass it. This one fires the timers.

## Cost

A pause by a timeout takes two more reads, and may come one or two of the service clock's steps later, which are 250 ms.
On a node whose clock is fast, each timer of such a sandbox is a second late.
