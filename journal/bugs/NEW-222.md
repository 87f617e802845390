# NEW-222. A save made an execve or a very long read send its FUSE requests again

## How it showed

The review of [NEW-153](NEW-153.md) found it. When a FUSE server in the guest kept a save waiting for 5 s, a script that was being executed from it was opened again,
and a read of more than 256 requests sent them all again. The calls gave the right results. But one that always took longer than the time between two saves never ended.

## Cause

gVisor loads a program outside of the system call's invocation, where nothing was remembered through a stop. A read remembered only its latest 256 answers.

## Fix

With patch 0200, a read moves its bytes after each 16 requests, and after a stop it goes on from there. [NEW-265](NEW-265.md) changed how it does so.
To keep all of its answers would have put them in the saved heap, where they cost five times their size.

An `execve` that a stop cuts short keeps the files that it has opened, and all of its requests, and then loads again.
It must keep the reads that it has finished too: gVisor reads a script's first page twice, and would otherwise never get past a save that came during each.

## Test

    go test ./test -run TestASaveRepeatsNoFUSERequest

## Cost

None was measured. If the server fails a read after its first 16 requests, the read now returns the bytes that it has, as on Linux. It used to return the error.

## Review

Its stories were run again beside those of the review of [NEW-265](NEW-265.md). A read of 300 pages through an overlay sent 300 requests, though three saves came during it.
