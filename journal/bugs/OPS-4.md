# OPS-4. A node confirmed durable writes into a bare mount point

## How it showed

A start on a bare mount point was refused, but left a store's folders there. When the real store was later unmounted for a moment, a durable write landed under the mount point, and was lost.

## Cause

Opening a folder made a store in it before anything was checked, a node put a key proposal there even if its registry had a key, and each put went by path.

## Fix

The node holds the folder open (see [OPS-1](OPS-1.md)), so `umount` says that it is busy, and a write after `umount -l` still reaches the real disk.
`store.Find` makes nothing before the first put, and a node whose registry names a key proposes none. So a refused start leaves nothing.

## Test

The script failed before the fix. Its plain `umount` can no longer succeed, so it now goes on to `umount -l`. It also fails if the refused start leaves anything.

    go test ./test/scripts -run TestNothingIsConfirmedIntoABareMountPoint
    go test ./internal/storage/store ./internal/storage/datakey -run 'BeforeTheFirstPut|MakesNothingInAnEmptyFolder'

## Cost

A store's disk cannot be unmounted under a running node. A start on an empty store reads the registry once more.

## Review

A second engineer read the fix, and found no put that goes by path. The script is stricter than it was: it still takes the store away, and also fails if the refused start leaves anything.
