# INT-3. An fsync on a FUSE mount did not make its answer durable

## How it showed

A model that tested memory and files found it. A request wrote a record through a FUSE server in the guest, synced it, and answered. A crash lost the record.

## Cause

The sentry sent the server the sync, and returned at once. Only the server's own sync was counted, which could come after the answer, or never. Its errors were dropped, and so were `O_SYNC` and `O_DSYNC`.

## Fix

The patch `0402-fuse-syncs` counts `fsync`, `fdatasync`, `syncfs` and synchronous writes on the mount itself. The first two wait for the server, and return its error.
Our first try missed `O_DSYNC`, since the open had dropped the flag. The test found that.

We read the other file systems too. An overlay passes its syncs to its upper layer, `RWF_DSYNC` is refused, and a tmpfs promises nothing.
An actor on an older sandbox build keeps the bug until a reboot.

## Test

    go test ./test/durable -run TestEachWayToSyncOnAFUSEMount

## Cost

An `fsync` on a FUSE mount takes as long as its server does, and the output that follows it costs a save.
