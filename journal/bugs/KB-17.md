# KB-17. A download ended well with a mixture of two versions

## How it showed

A model found it in the journal, and another showed it: a program saved a file with `cp` during its download, which ended with 200 and parts of both.

## Cause

The guest agent knew only of its own uploads.

## Fix

A download keeps a checksum of what it reads. If the file's size or `mtime` has changed by its last bytes, it reads those places again, and is broken off unless they are the same.
To compare only the times would break the download of a growing log.

Two cases are left. A rewrite that puts both the size and the `mtime` back is not seen. A download that is resumed checks only the first and last pages of a file that has grown.
An actor with an older guest agent keeps the bug.

## Test

    go test ./internal/agent -run TestADownloadEndsWellOnlyIf

## Cost

A CRC of each download, and a second read of a file that has changed meanwhile.

## Review

A model that tested the fix found RVB-2: the test failed by chance. It emptied the file before it wrote it, and the goroutine that reads several ranges could meet the empty file.
To break that download off is right. The test now writes over the file, and asserts what it did before.

A growing log of 40 MiB came whole through E2B's SDK. A file of 4 MiB whose first bytes a program rewrites every 10 ms was broken off at each try: such a file must be copied first.

## The two cases that were left

A model that tested the clients showed both, and the fix of [CLT-3](CLT-3.md) mends them.
