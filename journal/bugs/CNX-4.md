# CNX-4. A run that timed out in an `await` blocked its context

## How it showed

A model that tested the clients found it. After `await asyncio.sleep(3600)` had timed out, the next run timed out too.

## Cause

For such code, ipykernel's handler of SIGINT only queues a callback, which does not wake the event loop.

## Fix

The loop now handles SIGURG, and does nothing with it. So Python writes to its wakeup descriptor at every signal. A sandbox keeps the interpreter of the template that it was made from.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

Code that takes the wakeup descriptor for itself brings the bug back in its context.
