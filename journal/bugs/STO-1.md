# STO-1. A vacuum that met a full disk destroyed the packs that were put while it ran

## How it showed

Three servers were vacuuming one volume on disks that were nearly full. A put was acknowledged, and afterwards the pack had no copy. The audit's inventory called it R1.

## Cause

SeaweedFS ignored the error of the write that copies late needles, and committed. We read the rest of that path, and found more:

- If it could not open the old index, or the new one, it took that for an empty index. A passing error, such as a lack of descriptors, then emptied the whole volume ([NEW-60](NEW-60.md)).
- It ignored the errors of its syncs of the old files. The kernel reports a failed write once, so such a sync could also take the error that a put should have got.
- It skipped the sync of the folder if it could not open the folder.
- A commit did not check that a whole copy had been made.

## Fix

Patch 0002 heeds each of those errors. The vacuum syncs under the lock that puts hold, and a failed sync makes the volume read-only until repair reopens it.
A vacuum that fails before its marker is written leaves the volume in service, where it used to leave it closed.

## Test

    go test ./internal/storage/store/replica -run TestAPackThatIsPutDuringAVacuumSurvivesAFullDisk
    go test ./internal/storage/store/seaweed -run 'NoRoomForALatePack|CannotOpenTheIndex'

The first now tries again if its put is refused. The others hold the vacuum with a file lease, so they depend on no timing.

## Cost

A vacuum makes two more syncs, and puts to its volume wait for its first two. Not measured.

## Review

The fix held. Both tests with a file lease fail with the old server. The reproduction keeps its assertions, and is stricter now that it retries where it skipped.
`TestAVacuumWhoseSyncFailsLosesNothing` is new. It fails only the sync of the vacuum's copy, with a sparse disk image whose own file system is full. The old server passes it too.
No test fails only a sync of the old files.
