# NEW-649. A sandbox that a fast clock has paused is called running

## How it showed

It is what remains of [NEW-648](NEW-648.md). Nodes with the right time say that the sandbox is running, but its work and its guest's timers wait for a `connect` or a `setTimeout`.

## Cause

Each node decides by its own wall clock whether a timeout has paused a sandbox, and the pause is not written in the workspace.

## Fix

It is open, and no fix has been tried. To write the pause in the workspace would let one wrong clock refuse every call until a `connect`.
To have the pause wait for the service clock would let a sandbox run, after an outage, while `getInfo` says that it is paused.

## Test

    KNOWN_BUGS=fail go test ./internal/registry -run TestASandboxThatAFastClockHasPausedIsNotCalledRunning

## Cost

Nothing has changed.
