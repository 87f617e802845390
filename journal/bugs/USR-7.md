# USR-7. A watch reported an upload over a file as a creation

## How it showed

A model that moved an app to Torpor as a new user would found it.

## Cause

An upload takes its target's place by a rename, which inotify reports alike whether or not the name was taken.

## Fix

An upload that replaces a file first gets a marked name. Each watch also watches the folder of uploads, and leaves out the rename that has the cookie of such a name.
To note the new file's inode instead would hide a creation that was overwritten before the watch had read it.

## Test

    go test ./test/agent -run TestAWatchReportsAnUploadOverAFileAsAWrite

## Cost

One more rename for each such upload. It needs the new guest agent, which an existing actor lacks. A guest's own inotify still sees the rename.
