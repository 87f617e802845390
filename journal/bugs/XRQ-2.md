# XRQ-2. A store to a mapped file of a tmpfs crashed the sandbox

## How it showed

A model that tested the second fix of [KD-17](KD-17.md) found it. A guest that used Python's `multiprocessing` was rolled back 12 times, and each time its sentry had panicked.
A guest that reads two neighbouring mappings of `/dev/shm`, and then writes the upper one, crashed at once.

## Cause

Since patch 0721 a read gets a translation that cannot be written, so the first store has it made anew. gVisor asked for the whole of the old one, which may have been merged with that of another file below it.
The offset in the file then wrapped below zero.

## Fix

Patch 0722 bounds that range by the mapping that faulted.

## Test

    go test ./test -run KernelStories/neighbours_in_a_tmpfs

It failed without the fix.

## Cost

None.
