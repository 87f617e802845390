# OPS-7. Two first starts on one store locked the winner out

## How it showed

Two new clusters started at once on one store. One served and confirmed writes. Its next start failed, because the other had left a second data key.

## Cause

`datakey.Load` refused any store that had two keys, even if only one had ever been used.

## Fix

If a store has two keys, `Load` takes the one under which the catalog is encrypted. That needs no registry, so it serves a rebuild too.
The encryption of the catalog's objects has moved to package `datakey` for this, unchanged. A node also looks at the store again just before it puts a key.

The loser does not remove its key. A slow node cannot know that no other node of its cluster has begun to use that key.

## Test

The script failed before the fix.

    go test ./test/scripts -run TestTwoFirstStarts
    go test ./internal/storage/datakey -run 'TestTheLoserOfAFirstStart|TestTheCatalogSaysWhich'

## Cost

A first start lists the store once more. The format has not changed.

## Review

A second engineer read the fix, and found no order of two first starts in which a cluster that has written a catalog is locked out.
