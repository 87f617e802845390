# NEW-617. A pause that a `connect` overtook stalled a running sandbox

## How it showed

A tester of the clients sent `pause` and `connect` together. The sandbox was then called `running`, but did no work for about 30 s.

## Cause

`connect` makes the wake timer due at once. The pause's save came later, and set the timer as for a sandbox that has given way.

## Fix

After its save, a pause makes the wake timer due if the workspace is no longer paused. A `connect` that comes after that check does so itself.

## Test

    go test ./internal/gateway/e2b -run TestAPauseThatAConnectOvertakesLeavesNoWorkWaiting

## Cost

Each pause reads the registry once more. If its router dies just after the save, the sandbox still waits for those 30 s.

## Review

The change was read, and no fault was found. Its test passes under the race detector. No real cluster was run.
