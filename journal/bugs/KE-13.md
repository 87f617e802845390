# KE-13. The cluster pruned the last record of work that a rebuild had missed

## How it showed

A model that compared the documents with the promises found it. A listed server returned with segments that a rebuild had done without, and the next snapshot's prune deleted them.

## Cause

A prune deleted every object with a lower number than its snapshot.

## Fix

A prune spares each generation that has a segment or a snapshot in a rebuild's gap. So does that of a later rebuild. What was pruned from other servers before this one returned is not brought back.

## Test

    go test ./internal/catalog -run RebuildMissed

## Cost

Such a generation's objects stay for good. Each prune reads the registry once more.
