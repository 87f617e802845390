# CON-3. The interpreter dropped what subprocesses printed

## How it showed

A model that tested the clients found it. After a subprocess had printed text that is not ASCII, none in that context seemed to print anything, and later they hung.
In CON-7, 8 of 60 runs of `seq 50000` ended without their last lines.

## Cause

IPython's thread decoded each read of 1,000 bytes strictly, and ended at a character that was split. A run also ended whatever was still in that thread's pipe.

## Fix

Our own thread decodes across reads, and replaces bytes that are not UTF-8. The end of a run empties both pipes. The output is no longer copied to the server's log.
`sys.stdout.fileno()` led to that log too, so it now gives the pipe.
A sandbox keeps the interpreter of the template that it was made from.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

Its ten runs of `seq` can pass without the fix of CON-7. So it also stops the thread, and demands the output of one more run.

## Cost

Each run ends with two more `ioctl` calls and flushes. The class relies on private names of ipykernel.
