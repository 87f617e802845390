# STO-5. A stuck disk under a node's cache hung its actors' saves

## How it showed

The store had the save's pack at once, and the save had not returned after 70 s.

## Cause

Saves, commits and reads waited for the cache's files with no limit.

## Fix

Each of the cache's reads, writes and removals is waited for for 10 s. It is then left behind, and the cache is off until it ends. Files that are dropped meanwhile are removed afterwards.
A pack's buffer that such a write still holds is not used again. Spilled pages and parked images on the same disk are not copies, and still wait for it.

## Test

    go test ./internal/storage/checkpoint -run TestASaveEndsWhileTheCachesDiskIsStuck

## Cost

Each call to the cache's disk starts a goroutine and a timer. Not measured.

## Review

A second engineer read each use of the cache's disk, and found none that waits without a limit once the node runs, and no buffer that is used again under a late write. It was not attacked on a cluster.
