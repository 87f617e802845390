# NEW-396. A node on a copy of the store accepts a checkpoint that only the original has

## How it showed

This is what the fix of [NEW-365](NEW-365.md) leaves. Its author found it by reading, and its reviewer showed it once with real processes.
A cluster's `--store` was copied while its node ran, and the original's `catalog` folder was then made read-only. The node committed a timed checkpoint, and was killed.
A node started on the copy, reported that checkpoint, and answered 503 with "pack not found", although the copy had the actor's earlier, durable checkpoint.
With no commit after the copy, the actor woke from that earlier one. That breaks promises 9, 16 and 182.

The pack is still in the original. But a check now takes the original for an old copy, and refuses it.

## Cause

A check compares the store's catalog with the registry's mark. A commit that no segment has yet is beyond the mark, so both stores pass.
The next writer puts that commit in its own catalog, and does not look for the packs.
The gap between a commit and its segment is usually 0.1 s at most, but it lasts for as long as the store refuses the catalog.

## Fix

A writer on a folder or a bucket finds a commit's packs in its own store before it puts that commit in a segment or a snapshot (`catalog/saves.go`).
It reads the manifest, and a byte of each other pack of that save, because a copy may have only some of them. It does the same for a new template.
If a pack is missing and the mark has still not passed its commit, the node stops. The copy's catalog and the mark are unchanged, so the original is still accepted.
If the original is lost for good, `torpor registry rebuild --force` goes back to the copy's checkpoints. A lone node looks only for the commits from before its start.

If nodes on both stores have each committed something that no segment has, both stores are refused. Copy the missing packs across, or rebuild from either. Nothing of that was confirmed.

## Test

    go test ./internal/catalog -run 'TestANodeOnACopyConfirmsNoCheckpointThatTheCopyLacks|TestOnlyTheStoreThatHasASaveGoesOn|TestALostPackOfARecordedSaveStopsNoWriter'
    go test ./internal/storage/checkpoint -run TestFindSaveMissesEachPackOfTheSaveAndNoOther

The first failed before the fix. The case with real processes was run again, once with a joined node and once with a lone one. Each refused the copy.
The first then served the latest checkpoint from the original, and the second served the durable one after a rebuild from the copy. No bucket was tried.

## Cost

In a cluster that shares a folder or a bucket, a segment with commits waits for one more read of the store, or for two in turn if a save has several packs. That was not measured.
A pack that is removed from such a store between its commit and its segment now stops the nodes, until it is back or the registry is rebuilt. One that is only damaged does not.
Store servers are not affected.

## Review

The reviewer looked for a false stop with real processes: two joined nodes on one folder, and then a lone node. Each ran for 100 s while six clients saved, paused, rebooted, forked,
took snapshots, and deleted actors and templates at once, some in the middle of a pause. In each run a node was killed about six times, and the disk was filled twice.
Over 560 actors, no node stopped by itself, and `torpor store check` passed. By reading, a rebuild puts the mark past every head, so a pack that was lost earlier stops nobody,
and the collector waits for the mark. No bucket or network file system was tried. One that hides a new file from another machine for a while would stop that node.
