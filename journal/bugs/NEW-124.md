# NEW-124. A server did not vacuum in root's reserve, and a bucket was never known to be full

## How it showed

The audit's inventory called these R4. Once root had used some of the blocks that ext4 keeps for it, deletions freed no room, because no vacuum ran.
A bucket that had no space was reported as failing, so nobody was told to delete actors.

## Cause

SeaweedFS counted only the space that other users may have. The bucket's client did not look at the service's reason.

## Fix

With patch 0006, a server that runs as root counts all the free blocks when it decides whether a vacuum fits. One that runs as another user cannot write there at all.
A put that a bucket refuses with status 507, or with Ceph's or MinIO's code for a quota, now fails as full. Those answers were tried on a stand-in, and not on the real services.

R4 also said that a program which takes every freed byte takes the ballast too. No fix is possible for that: a store can give room to no write that the other program does not get first,
and room that its deletions free goes the same way. Nothing is lost meanwhile, and the store recovers when the program stops, as the scenario `full-cluster` shows.

## Test

    go test ./internal/storage/store/seaweed -run TestAVacuumGoesOnWhileRootsBlocksAreInUse
    go test ./internal/storage/store -run TestABucketThatHasNoSpaceIsKnownToBeFull

## Cost

While it runs, a vacuum may use root's blocks, which other programs may be counting on.

## Review

A second engineer ran `TestFullDisk` and the four `full-*` scenarios, which passed. Ext4's count of free blocks includes up to 16 MiB that not even root may use.
So a vacuum can begin and then find no room. That is an error like any other, and leaves its volume as it was.
