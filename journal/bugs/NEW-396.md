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

It is open, and there was no time to try one safely. A writer that takes over on a folder or a bucket could look for the root pack of each commit beyond the mark.
The catalog does not understand the values that it copies, so that is more than a few lines.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestANodeOnACopyConfirmsNoCheckpointThatTheCopyLacks

## Cost

None so far.
