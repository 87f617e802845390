# STO-12. Repair reported lost data when nothing was lost

## How it showed

After a deletion on a full disk, the log said that every copy of a pack was damaged, and `torpor_repair_hopeless_total` rose.

## Cause

The deletion's empty needle was written, and its row was not. At the next mount SeaweedFS indexed that needle as a live one with no bytes.

## Fix

Patch 0004 indexes such a needle as the deletion that it is. Torpor stores nothing empty.

## Test

    go test ./internal/storage/store/repair -run TestADeletionThatMetAFullDiskIsNotTakenForLostData

The test used to pass if a vacuum came before the mount. It now reopens the volume itself, so it always meets the needle.

## Cost

None.

## Review

The reproduction keeps its assertions, and is stricter now that no vacuum can hide the needle. A second engineer read the patch, and found no fault.
