# USE-5. `cp` gave a mixture of two versions of a file

## How it showed

A model that tested the clients found it. A program saved a file of 100 MiB during its copy, and `cp` exited with 0.

## Cause

[KB-17](KB-17.md)'s check was only in the download of one large file, and not in the packing of a tree.

## Fix

Both use the same check. The last bytes of a file are sent only if the file still has all that was read, so a changed file fails the copy and does not appear.
An actor with an older guest agent keeps the bug for copies out of it.

## Test

    go test ./internal/agent/tree -run TestAFileIsCopiedOnlyIf

## Cost

A CRC of each file. A folder with a file that is being rewritten cannot be copied meanwhile.
