# MEM-1. A read from a Unix stream socket into a mapped file put zeros in the file

## How it showed

A model that tested memory and files found it, with no sleep. The read gave the right count, or the end of the stream, and the bytes were gone.

## Cause

A mapped file of the host needs a bounce buffer. The socket moves the start of each of its caller's slices past what it has copied, so the unused rest of that buffer went to the guest.

## Fix

Patch 0680 gives the socket a copy of the list of slices. No other reader uses that function.

## Test

    go test ./test -run KernelStories/stream_is_read_into_a_mapped_file

It failed without the fix.

## Cost

One small allocation in each read of a Unix socket. An actor keeps the bug until it is rebooted onto this sandbox build.
