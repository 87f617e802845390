# NEW-265. A save cut a long read on a FUSE server short, or left a gap in it

## How it showed

The review of [NEW-222](NEW-222.md) found it, and that fix had caused it. A FUSE server in the guest kept a save waiting for 5 s, in a read of more than 16 requests.

- Through an overlay, the read returned 131,072 bytes of 1,228,800. Many programs take that for the file's end.
- If other threads read the same open file, they took bytes from the middle of that read, which then returned the rest as if nothing were missing.

## Cause

The read counted the bytes that it had moved, and advanced the file's offset, when the stop came. Only a file that was itself on FUSE made the call go on, and it did so from wherever the offset then was.

## Fix

With patch 0203, a read that a stop cuts short reports no bytes, and leaves the offset alone. The task remembers where the read began, and how much of its buffer is filled.
The call is invoked again, and goes on from there if it begins at the same offset. If not, it reads its whole buffer afresh.

## Test

    go test ./test -run TestASaveLeavesALongFUSEReadWhole

The first two of its stories failed without the patch. The third shows that `sendfile`, which passes its bytes on at once, still goes on by itself.

## Cost

A read sends its requests again if another task moves the offset during the stop, since it then wants other bytes.

## Review

Four more stories passed on a cluster: a `pread` at an odd offset through an overlay with three saves, Python's `shutil.copyfile`, a `splice` into a pipe,
and five threads that shared an offset through two saves, and got each byte once between them.
