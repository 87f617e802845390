# CLI-6. A move broke a download off, or spliced two files into one

## How it showed

After a move, a download failed if its file had grown, or if the request for the rest was refused once. If a file of the same size and time had replaced it, the download succeeded with parts of both. A large `files.list` was broken off too.

## Cause

The rest of a download was read by its path, and checked only by size and time. The router did not try again after a refusal, and could not resume a list.

## Fix

A download has a name, under which the guest agent keeps its file open, with its first length. The `ETag` also has the inode. The router tries for five minutes, as it does for a command. It gathers a list of up to 16 MiB, and asks again if that is cut.

## Test

    go test ./test/e2b -run 'TestHardCases/(download-|listing-)'

## Cost

A download of over 256 KiB makes one more request, to release its file, which was not measured. If its router dies, a deleted file keeps its room for ten minutes or more. A large list counts against its token's share.

## Review

A file that grows, or is replaced by a rename, is downloaded rightly. One that was rewritten in place was spliced, which is [NEW-11](NEW-11.md), and is mended.
