# MNT-1. One rotten inode stopped a restore, and stranded a growth

## How it showed

A model that tested the operator's tools flipped one bit in the inode of a pack on ext4. `backup check`, `restore`, `create --reread` and a growth all failed with "bad message", so sound actors could not be had either.

## Cause

A folder took only EIO for damage. Ext4 and XFS report a failure of their own checksum as EBADMSG, and a broken structure as EUCLEAN.

## Fix

`store.DiskFaults` has all three, for a folder and for the client of a store server. Such a file cannot be deleted either, so a backup stores the sound copy as the pack's spare.

A put that found its name taken by a file which the disk could not read also took that for a rival cluster, and refused all later puts. It now fails by itself.

## Test

    go test ./internal/daemon/backup -run RottenInode
    go test ./internal/storage/store -run IOErrorForDamage

No test has EUCLEAN, or a store server that gives one of the two new errors.

## Cost

The file stays until the file system is repaired.

## Still open

A prune fails once that pack is unneeded, as it did before: `TestAPrunePassesOverARottenInode`. No fix has been tried. `Destination.delete` could pass over a pack, though not a summary, whose error is one of `store.DiskFaults`.
