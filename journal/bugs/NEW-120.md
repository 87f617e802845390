# NEW-120. After a failed sync, a server counted a copy that was not on its disk

## How it showed

It was found by reading. The audit's inventory called it R2. A test leaves a row of an index in the page cache alone, as a failed sync does, and restarts the server.
The server then confirmed a put of that pack, and after a power cut the pack was gone. Repair would have removed a spare copy on the strength of that put.
The same happened with no restart, when repair reopened the volume and its vacuum had failed.

## Cause

The kernel reports a failed write once, marks the page clean, and goes on serving it. A failed sync makes the volume read-only, but a restart or a mount forgets that.

## Fix

A server drops an index from the page cache before it reads it: at its start, and, with patch 0005, at each mount. So it knows only of rows that the disk has.
The data file needs no such care, since a row is written only after its needle has been synced.

## Test

    go test ./internal/storage/store/seaweed -run TestARowThatNeverReachedTheDiskIsNotCounted

It makes the state that a failed sync leaves by changing the disk's image under the cache. It does not fail a real sync.

## Cost

A start reads each index from the disk twice. That is 16 bytes a pack.

## Review

A second engineer read the fix, and ran the store's tests. It drops no confirmed row, since a put is confirmed only after its row has been synced, and the unsynced rows of deletions are written out first.
