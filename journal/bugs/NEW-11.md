# NEW-11. A download went on in a file that had been rewritten

## How it showed

A file was written anew, in place, between two responses of one download. The second gave the rest of the new bytes under the old `ETag`.
If the file was shorter, the second was cut short too, and the router would have asked again for five minutes.

## Cause

The fix of [CLI-6](CLI-6.md) kept the file's first size and time with the open file, and never looked again.

## Fix

Before it goes on, the guest agent checks the kept file. It must be unchanged, or longer with the same first and last 4 KiB of its old length.
Otherwise it is opened afresh, and the download fails at once because its `ETag` differs.

## Test

    go test ./internal/agent -run TestADownloadGoesOnOnlyWhileItsBytesAreThere

## Cost

A download of over 256 KiB reads 8 KiB more. A file that has grown and has also changed in its middle is read as any program would read it, with or without a move.
