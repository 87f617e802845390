# LIF-2. A copy of a file deleted a folder that lay behind a symlink

## How it showed

`--copy ./app:/lib/app --copy ./app.conf:/lib/app` made a template in which `/lib/app` was a plain file. A file that was copied to `/tmp` was lost if the image had no `/tmp`.

## Cause

`output.add` remembered entries under the names that they had, and `isFolder` looked them up with their symlinks resolved. The folders that the unpacker always makes were not known at all.

## Fix

An entry is remembered in the place where the unpacker will put it. The essential folders are known before the copies begin. A copy that would replace a folder with a file is refused.

## Test

`go test ./test/lifecycle -run TestAFileIsCopiedIntoAFolderThatLiesBehindASymlink`, and `go test ./internal/template/rootfs -run TestACopyLosesNothing`

## Cost

Each entry's folder is resolved during an import. That was not measured.

## Review

A second engineer read the change against the unpacker's rules, for symlinks in a name and for the folders that are always made, and found no hole. The reproduction lost only its mark, and passes.
