# CON-6. `cp` gave a new file the contents of a deleted one

## How it showed

A model that tested the clients found this. A source file that had got the inode of a deleted, hard-linked output was copied as a link to that.

## Cause

Hard links were found by device and inode alone.

## Fix

A name is sent as a link only if the first name still leads to the same file, and its size, mode and time are those that were sent. The size and the time alone would not do, since package managers give all their files one time.

## Test

    go test ./internal/agent/tree -run TestAFileWithTheInode

## Cost

One `lstat` for each further name of a file.
