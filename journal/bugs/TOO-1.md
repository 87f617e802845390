# TOO-1. A snapshot of an imported actor lost its memory with the next sandbox build

## How it showed

A model that tested the operator's tools found it. An actor was imported, and a snapshot was made before it was saved again. After an upgrade, new actors of that snapshot booted afresh, with no sign.

## Cause

A snapshot was told from a warm template by the fence of its packs, and an import's packs have a template's fence.

## Fix

A snapshot records that its actor had a head, or came from such a snapshot. Those that earlier releases made of imports cannot be told from those of warm templates, whose builds may be gone, so they are as before.

## Test

    go test ./test -run TestASnapshotOfAnImportedActorKeepsItsMemoryThroughAnUpgrade

## Cost

A stored template has one more field, in format 7.
