# FST-1. A restore made a cluster of a backup that a prune was deleting

## How it showed

[DR-6](DR-6.md) left it, and a model that worked on the store showed it in a Go test. The restore named the actors whose packs had gone, but still finished the cluster. That store then refused the restore of a whole backup.

## Cause

A restore's turn stops a prune only until that has announced its victims. A restore from a read-only destination has no turn. It took the missing packs for damage, which it goes on past.

## Fix

A prune deletes a summary before any pack. So a restore that has met damage looks for its summary, before it puts the catalog and the key. If that has gone it fails, and the store takes another restore.

We did not try to stop such a prune. No store can refuse a deletion that is on its way, and the operator has asked for that backup to go.

## Test

    go test ./internal/backup -run ThatAPruneHasDeleted

## Cost

One listing, in a restore that has met damage. Packs that the failed restore has copied stay in the new store.

## Review

A model read the fix, and found no fault. It did not run the race.
