# CLT-3. A download mixed two versions of a file that was changed through a mapping

## How it showed

A model that tested the clients found it. A program stored to a mapped file during its download, which ended well with parts of both versions.

## Cause

The checksum was compared only if the size or the `mtime` had changed, and a store to a dirty page changes neither.

## Fix

The checksum is always compared, unless the copy took one read. A named download keeps it across its responses, and gets another ETag once it has failed. A file too small to be kept is read in one go, and its ETag covers its bytes.

A download that is resumed with no name, or after the agent has forgotten it, is checked only by size, time and inode. An actor with an older guest agent keeps the bug.

## Test

    go test ./internal/agent -run TestADownloadSeesAChange

## Cost

A download of over 256 KiB, and each file of over 4 KiB in a `cp`, is read twice in the guest, and its last bytes wait for that. This was not timed.
