# SBX-10. After a failed write or fallocate, a file had one size before a sleep and another after it

## How it showed

On a full disk, `stat` said 4 bytes before a sleep and 164,569,088 after it, or 1,048,576 before and 4 after.

## Cause

The sentry's cached size was not the host's, and a save forgets it. ext4 keeps what a failed `fallocate` has allocated. A write of no bytes raised the cached size to its offset.

## Fix

With patch 0162 a failed `fallocate` reads the size from the host, and only a write that moved some bytes raises it.

## Test

    go test ./test -run 'TestAFailedFallocate|TestAFailedWriteLeaves'

## Cost

One `statx` after a `fallocate` that fails.

## Review

A second engineer read the patch, and reran its tests under load. They held. No new case was tried.
