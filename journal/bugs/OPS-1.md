# OPS-1. A node that started before its disk was mounted overwrote what was on that disk

## How it showed

A lone node started on a bare mount point, and founded a new cluster there. The disk was then mounted. The node's next segments replaced objects of the real catalog,
which could never be read again. If the late disk was that of `--dir`, the node put its own data key in the real store, and the real cluster refused to start.

## Cause

`store.Folder` used its path anew in every call, and renamed over whatever was there. `datakey.Repair` put its key in any store that lacked it.

## Fix

A node opens its store once, and looks every name up from that descriptor. etcd's files are reached through a descriptor too.
A put never replaces a file or an object. `Repair` refuses a store that has another key, or a catalog under another key.

Four times a second the node looks whether `--store` now leads to another store, or `--dir` to another folder, and if so it stops at once.
What it confirmed before that is in the folder under the mount. `torpor up` writes no `layout.json` in a folder that it has not locked.

## Test

Both scripts failed before the fix.

    go test ./test/scripts -run 'IsMountedLate'
    go test ./internal/storage/store ./internal/storage/datakey -run 'KeepsToTheFolder|NeverReplaces|NotPutBackBeside'

## Cost

A store that is unmounted by force and mounted again is used only after the node's restart. A node makes two `stat` calls of paths in each look. The time was not measured.

## Review

A second engineer swapped a store server's folder for its real one after its start, and then had it put, delete and vacuum. The real folder's pack survived, so for one server a late mount is like an old disk.
Power cuts on one node and on four lost nothing. The probe of an unreadable store now takes `packs` away instead of the whole folder, and asserts the same.
