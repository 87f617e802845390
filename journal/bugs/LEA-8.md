# LEA-8. A closed engine went on writing to its disk cache

## How it showed

A model that followed other testers' leads found this. `TestAForkLeavesTheColdPacksThatItShares` failed in 33 runs of 300, since its folder was not empty.

## Cause

`Close` waited only for the writes of batches. Reads of cold packs, regions and manifests write to the cache by themselves.

## Fix

The disk cache itself is closed, which waits for every write and refuses later ones. That test then passed 300 runs of 300.

## Test

    go test ./internal/storage/checkpoint/cache -run TestAClosedCacheWritesNothing

## Cost

None.
