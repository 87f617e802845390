# KD-36. A full store was thought to refuse a new sandbox build

## How it showed

[The design](../builds-in-store.md) says that a store with no room for a build takes no checkpoint of it. So we suspected that an upgrade on a full store stops all saves for good.

## Cause

The suspicion was too wide. A build is made of objects, and those may use the disk's reserve, which packs leave free.

## Fix

None was needed. A folder of 128 MiB that refused packs took a build of 9 MiB. By reading, store servers make the same exception.
A bucket at its quota, or a disk whose reserve another program has taken, does refuse the build. It refuses checkpoints too, and each later save puts the build again. Neither was run.

## Test

    go test ./internal/storage/builds -run TestAStoreThatIsFullOfPacksTakesANewBuild

## Cost

None.
