# CNX-9. A watch of one file ended at the first upload

## How it showed

A model that tested the clients found it. `node --watch s.js` ran the version of the first `files.write`, and no later one. Edits by a command all ran.

## Cause

An upload gives the name a new inode, and an inotify watch stayed with the old one. `torpor actor cp` did the same. A watch of the folder was not affected.

## Fix

To write in place would keep the watch, but a reader could then see a part of an upload, which is [KB-18](KB-18.md). So the sandbox's kernel moves the watches.
Patch 0423 gives `renameat2` a flag that hands the old file's watches to the new one, under the rename's own lock. The guest agent passes it, and then causes the event of a write. A program's own rename is as on Linux.

A separate call after the rename would have served every file system, but two uploads at once could then leave the watch on the file that lost.

## Test

    go test ./test/agent -run TestAWatchOfOneFileOutlastsAnUpload

It now wants the exact events of uploads and copies, also through a hard link, in `/dev/shm` and after a wake.

## Cost

There is a new sandbox build. An existing actor keeps the bug until it has that build and the new guest agent. On an older build, the agent makes one more system call for each file.

## Review

A second model made 720 renames with the flag, of files, folders, links, FIFOs and sockets, also with `RENAME_EXCHANGE` and onto themselves. Each had the result that it has without the flag. The watches that it checked lasted through moves and a fork.
Then 12 threads made 20,000 such renames while they added, removed and closed watches, through 10 pauses and wakes. Nothing crashed or hung. It found [RZN-2](RZN-2.md).

The new test is stricter than the old, which wanted any event of a second upload. It waits on no clock, and passed 10 times of 10 on a saturated machine.
