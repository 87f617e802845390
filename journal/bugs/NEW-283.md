# NEW-283. A download returned half of an old file and half of a new one

## How it showed

The tester of the clients found it, with no fault. While one client wrote a file of 8 MB by turns with two contents, 6 of 28 reads by another succeeded with a mixture. That breaks promises 146 and 153.

## Cause

An upload of up to 8 MiB overwrites its target in place. A download looked for that only when it was resumed.

## Fix

Uploads and downloads of one file now share a lock and a count of overwrites. A download that begins during an overwrite waits for it, and one that had begun earlier is broken off.
A program in the guest that writes to the file can still change what a download reads, as it can for any reader on Linux.

## Test

    go test ./internal/agent -run TestADownloadNeverMixesTwoUploads

## Cost

A download that an upload overtakes fails, and must be made again. Each download opens its file twice.

## Review

The first case was run again. None of 67 reads was mixed, and 16 failed. The fix missed a download that begins while an upload makes the file longer, which is [NEW-291](NEW-291.md).
By reading, a download can still find a new file empty, in the instant between its creation and the upload's lock. 1,621 reads during such uploads did not.
