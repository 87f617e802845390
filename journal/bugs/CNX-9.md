# CNX-9. A watch of one file ends at the first upload

## How it showed

A model that tested the clients found it. `node --watch s.js` ran the version of the first `files.write`, and no later one. Edits by a command all ran.

## Cause

An upload gives the name a new inode, and an inotify watch stays with the old one. A watch of the folder is not affected.

## Fix

It is open. To write in place would keep the watch, but a reader could then see a part of an upload, which is [KB-18](KB-18.md).
The guest agent cannot give both. The sandbox's kernel would have to move the watches to the new inode.

That was built: a flag of `renameat2`, which only the guest agent passes, hands the old file's watches to the new one. It needs a new sandbox build, and was not landed.

## Test

    go test ./test/agent -run TestAWatchOfOneFileOutlastsAnUpload

## Cost

None.
