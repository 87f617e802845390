# CON-8. The timeout of the first run after a reboot killed the whole interpreter

## How it showed

A model that tested the clients found it. After a pause with `keepMemory: false`, the first `runCode` timed out, and every context was gone.

## Cause

The call that found no server started one as its own child. A timeout kills the call and all that descends from it.

## Fix

The server is started by a double fork.
A sandbox keeps the interpreter of the template that it was made from.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

One more fork for each start of the server.
