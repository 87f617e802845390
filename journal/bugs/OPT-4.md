# OPT-4. A restore that is killed just before its last write refuses to run again

## How it showed

A model that tested the operator's tools killed `backup restore --join` as soon as its rebuild had stored a snapshot of the catalog. In one run of two, the next restore said that the store had a cluster already.
`torpor registry rebuild`, which that error advises, finished it with every actor whole. That counts as a rebuild of the restored cluster, so a later restore can lower the count of rollbacks.

## Cause

`hasFilled` knows its own work by the revision of the newest snapshot, and the rebuild's snapshot has another. This is what the fix of [OPR-15](OPR-15.md) left.

## Still open

No fix has been tried. The restore's own snapshot is still in the store, so `hasFilled` could look for that one, beside no segment. The rebuild would also have to know that the generation which it reads has never served.

## Test

    go test ./internal/backup -run TestARestoreThatIsKilledBeforeItsLastWriteCanBeRunAgain
