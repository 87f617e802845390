# MNT-1. One rotten inode stopped a restore, and stranded a growth

## How it showed

A model that tested the operator's tools flipped one bit in the inode of a pack on ext4. `backup check`, `restore`, `create --reread` and a growth all failed with "bad message", so sound actors could not be had either.

## Cause

A folder took only EIO for damage. Ext4 and XFS report a failure of their own checksum as EBADMSG, and a broken structure as EUCLEAN.

## Fix

`store.DiskFaults` has all three, for a folder and for the client of a store server. Such a file cannot be deleted either, so a backup stores the sound copy as the pack's spare.

A put that found its name taken by a file which the disk could not read also took that for a rival cluster, and refused all later puts. It now fails by itself.

## Test

    go test ./internal/backup -run RottenInode
    go test ./internal/storage/store -run IOErrorForDamage

No test has EUCLEAN, or a store server that gives one of the two new errors.

## Cost

The file stays until the file system is repaired.

## The prune

A prune failed once that pack was unneeded. It now passes over a victim whose deletion gives one of `store.DiskFaults`, and counts it as `stuck` and not as deleted.
The pack is still listed and its spare is gone, so it keeps its flaw, or gets one. A later backup that needs it then reads it, and stores a spare. Nothing is deleted sooner than before.

    go test ./internal/backup -run TestAPrunePassesOverARottenInode

`keepFloor` still fails a prune if a summary cannot be read for a reason other than damage. That is right: the summary may give the highest floor, and no backup has been deleted yet.

## Still open

A prune fails if the file that it cannot delete is an old backup's summary: `TestAPruneEndsThoughAnOldSummaryHasARottenInode`. So it does for its own small objects, such as a flaw or a floor.
The same passing over would not do for a summary. A restore relies on its going before any pack, and one that stays would be a listed backup without its packs once the file system is repaired.
To keep all that it needs, and delete the rest, cannot be done if it is unreadable. So the prune stops before any pack is deleted, and names the file.

## Review

Another model rotted the inodes of a needed and an unneeded pack on ext4, and made a backup with `--reread`. Three prunes passed, each with one pack stuck. Two checks passed, and a restore gave the actor whole.
The program from before the fix failed at its first prune. It did not try a backup that needs a stuck pack again, and only read that code.
