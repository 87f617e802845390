# KB-23. `torpor store check` counted copies with no valid tag as good

## How it showed

A model found it by reading. It did so whenever it reached no copy that had one. See [NEW-123](NEW-123.md).

## Cause

It took any such pack for one from before tags.

## Fix

Only a pack whose name has no nonce can be that old, as repair already knew. A template's packs have no nonce either, so for those the check still rests on reading every live frame.

## Test

    go test ./internal/admin/storecheck -run TestACopyWithNoTag

## Cost

None.
