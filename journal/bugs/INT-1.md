# INT-1. A change to a mapped file in an overlay crashed the sandbox, at every wake if a pause came between

## How it showed

A model that tested memory and files found it. A shell ran from an overlay, and its program got a `chmod`. The next page fault in that file made the sentry panic.

## Cause

The overlay opened its upper copy only for writing, and moved the mappings to it. The fault then read from a handle that was not there.

## Fix

The patch `0400-map-after-copy-up` opens the copy for reading too. A fault in a file with no such handle gives `SIGBUS`.
An actor on an older sandbox build keeps the bug until a reboot.

## Test

    go test ./test -run KernelStories/mapped_file_is_copied_up

## Cost

None.
