# XRQ-1. A save set a FUSE file's size back, and the next appends overwrote earlier ones

## How it showed

A model that tested the fix of [PBR-1](PBR-1.md) found it. One thread appended to a log while its rename waited for the server, and a checkpoint came. Every write succeeded, and the file lacked 12 lines.
It lacked none with no checkpoint, or on the release before that fix.

## Cause

A save makes a waiting call start again, and that call gets the first answers to its requests once more. Since patch 0681, a lookup's answer sets the file's size, so an old answer set an old size.
A replayed `FUSE_GETATTR` did so too, since gVisor read the version that should have shown this only after the answer.

## Fix

With patch 0684 each remembered request has the version of the attributes at which it was first made. Its replayed answer changes no attributes that are newer. An append now raises the file's version.

Two cases are left. Both need a request that the server has kept waiting through a save. The answer to a `FUSE_SETATTR` is [still taken whole](YME-1.md).
And by reading, an append that starts again takes a new offset if another call has changed the size meanwhile.

## Test

    go test ./test -run TestASaveSetsNoFUSEFileBackToAnEarlierSize

It failed without the fix.

## Cost

None that was measured. An actor keeps the bug until it is rebooted onto this sandbox build.
