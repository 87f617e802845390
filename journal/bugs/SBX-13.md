# SBX-13. A program could tell from three calls' results that it had been saved

## How it showed

A `mkdir` on a FUSE server that took over 5 s failed with `EEXIST`. `recvmsg` with `MSG_WAITALL` returned half of its bytes. A deleted folder lost its attributes.

## Cause

A save made the FUSE call give up its request and send it again. Patch 0082 did not cover `recvmsg`. Patch 0022 moved the folder into the sentry without its attributes.

## Fix

With patch 0164 a system call remembers its FUSE requests. When it is made again it gets the same answers, and goes on waiting for the last.
Patch 0082 now continues `recvmsg`, and `pwritev2` too. Patch 0163 keeps the attributes in the sentry, where they can still be changed.

## Test

    go test ./test -run 'TestASlowFUSECall|TestRecvmsgWaitsForAll|TestADeletedFolder'

## Cost

A system call keeps up to 256 FUSE answers until it returns. The time was not measured.

## Review

A second engineer read the replay, and ran Debian's bindfs in a guest that was moved every second. It held, though none of its calls was slow.
By the code, a `pwrite` of several requests can still return early if its server keeps a save waiting for 5 s. [NEW-153](NEW-153.md) has ended that.
