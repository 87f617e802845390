# STO-6. On a full disk, reads said that intact data did not exist

## How it showed

Three servers shared a disk that another program had filled. Within 10 s of repair starting, a read of a stored object gave "not found".

## Cause

Repair reopened a read-only volume, and the mount failed, because SeaweedFS writes a sorted index for such a volume. It answered 404 for a volume that was not mounted, or was closed.
Our client also took every unknown error of a check for damage, even a passing EIO.

## Fix

With patch 0004, a read or a deletion in a volume that is not open is refused, and damage has a gRPC code of its own. The client takes nothing else for a verdict.
A read-only volume keeps its index in memory, so it mounts on a full disk. Repair still replaces a copy that gives EIO, and still goes round a volume that is not open.
`HasPacks` no longer takes a volume that is not open for an empty one.

## Test

    go test ./internal/storage/store/repair -run TestRepairOnAFullDiskDoesNotMakeStoredDataMissing
    go test ./internal/storage/store/seaweed -run GivesNoVerdict

## Cost

An actor whose last copy is on a bad sector now waits, where it was called damaged. A node needs the patched server to tell damage from other errors.

## Review

The fix held. `TestAVolumeThatIsNotOpenGivesNoVerdict` fails with the old server. By reading, repair erases a copy that gives EIO only while it holds a good one, or if the pack is dead.
No test has a single bad sector.
