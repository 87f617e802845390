# NEW-81. A lone node went on refusing creations after its actors were deleted

## How it showed

A review of [KNO-6](KNO-6.md) found that deletions, which the error advises, gave no room back once the registry had over 64 MiB in use. It also found that a heap which was large for any reason, such as a stranger's connections, stopped all creations.

## Cause

Deleted keys leave the heap only at a compaction. A large registry is compacted when it has grown by half, or is full, and the member did not know that its node refused to let it grow. The node looked only at its heap.

## Fix

The member itself now asks whether its process is short of memory, and is then full in the usual way, so it is compacted every 10 s. The node says so only if the registry's data is at least a sixteenth of the limit on the heap.

## Test

    go test ./internal/registry/server -run TestARegistryThatIsShortOfMemoryGetsRoomFromDeletions
    go test ./internal/daemon -run TestOnlyALargeRegistryIsBlamedForALargeHeap

## Cost

The refusal begins up to a second later. It ends at the next garbage collection, which on an idle node can be two minutes away.
