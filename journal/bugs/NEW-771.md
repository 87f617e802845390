# NEW-771. A program in the guest could read half of an upload

## How it showed

During 40 uploads of 1 MiB, 114 of 16,035 reads by a program in the guest were part old and part new.

## Cause

Up to 8 MiB, an upload was copied into its target, so that it stayed the same file to those who watched it or had it open.

## Fix

An upload of any size, also of a new file, is renamed into place with the old file's owner, mode and attributes. On another file system it is first copied beside its target.
A file with hard links, a mount point and a setting of `/proc` are still overwritten. A watch sees a rename only as a creation, and E2B's clients wait for a write,
so the file's time of modification is then set, which reports one. `cp` too now renames a new file into place.

## Test

    go test ./internal/agent -run TestAProgramNeverReadsAPartOfAnUpload
    go test ./test/agent -run TestAnUploadThatIsRenamedIntoPlace

## Cost

A program that keeps the file open, or watches the file and not its folder, stays with the old one. A watch also reports a creation. A small file can no longer be replaced on a full disk.
