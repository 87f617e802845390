# RZN-2. A copy onto one name of a hard link takes the watch of the other name

## How it showed

A model that reviewed the fix of [CNX-9](CNX-9.md) found it. `x` and `y` were one file, a program watched `y`, and `torpor actor cp` replaced only `x`.
The watcher then got the events of `x`, and none of `y`, on the disk and in `/dev/shm`. The contents of both were right. An upload is not affected, since it replaces every name.

## Cause

A copy splits the link. A watch belongs to the inode, so the rename hands over those of all its names.
After a plain rename, which a copy used to be, the watch of `y` lasts in `/dev/shm`. On the disk it ends with `IN_DELETE_SELF`.

## Fix

There is none yet, and none was built. To hand nothing over if the file has other names brings CNX-9 back for a watch of `x`, and for a copy of a folder that has both names. Those are likelier.
The kernel could hand over only the watches that were made by the replaced name. It would then have to keep the others on the disk, which it does not. That is a new sandbox build, and there was no time left to have it reviewed.

Until then, watch the folder.

## Test

    go test ./test/agent -run TestACopyLeavesTheWatchOfAnotherHardLink

It is marked as a known bug.
