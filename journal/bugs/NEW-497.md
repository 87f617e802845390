# NEW-497. A save on a full store failed for as long as the store was slow to read

## How it showed

`TestASaveThatFreesRoomNeedsNone/of_two_packs` [failed once](../steady-tests.md#a-retry-on-a-full-folder-that-failed-once) at a load of about 200: a save that frees as much as it writes found the folder full at its retry.
A delay of 1.5 s in one read gives that failure every time. The run's log could not show that this was its cause, since the test discards the engine's warnings.

## Cause

Such a save earns its loan by copying the live pages out of old packs. Compaction gives up a read after a second, because a save can usually do without it.
This one then frees too little, and its last pack may not borrow. On a store that stays slow, every retry would end the same way.

## Fix

A retry that needs the loan waits up to two minutes for those reads. Other saves keep the short limits.

## Test

    go test ./internal/storage/checkpoint -run TestASaveThatFreesRoomWaitsForASlowRead

It failed before the fix.

## Cost

If the old packs cannot be read, such a retry can take two minutes to fail, in place of one second. A large one keeps its node's turn for retries meanwhile.

## Review

The reviewer only read the fix, and found no fault. A slow machine cannot fail the test, short of a read that takes two minutes.
