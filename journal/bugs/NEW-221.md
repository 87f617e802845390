# NEW-221. After a save, an open on a FUSE server found its own new file

## How it showed

[NEW-153](NEW-153.md) left it. On a server that lacks `FUSE_CREATE`, an open with `O_EXCL` failed with `EEXIST` if the server kept it waiting through a save.

## Cause

Such an open is two requests, `FUSE_MKNOD` and `FUSE_OPEN`. When a save came during the second, the call started again and found the file that the first had made.

## Fix

With patch 0192 the call recognises the file by the answer that it has kept, and opens it as a new one.

## Test

    go test ./test -run TestAnExclusiveOpenOnFUSEDoesNotFindItsOwnFile

## Cost

Not measured. An open with `O_CREAT` of an existing FUSE file looks through its own requests.

## Review

It was read, and its test was run again. No fault was found.
