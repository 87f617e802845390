# NEW-21. Actors under holds can fill a node with their sandboxes, and keep wakes out until the holds end

## How it showed

The review of [RUN-1](RUN-1.md) gave a node an actor under a hold whose lowering freed nothing. Another actor was refused with `not_delivered`, though a worker was free.

## Cause

A lowered actor still holds its sandbox, which is tens of MiB. Only a sleep frees that, and an actor that has a hold, a stream or a call open is never put to sleep.

## Fix

This is open, and no fix was tried. To serve the wake, the node would have to end a hold or pass `--node-memory`. It could instead refuse new holds while it still has room.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestSandboxesUnderHoldsKeepNoWakeOut

## Cost

None, since nothing has changed.
