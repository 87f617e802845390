# RST-1. An export and an import forgot spent ids

## How it showed

The manual said so, and a model that read it for wrong results ran it: a request with one id took effect twice, once before the export and once after the import.

## Cause

The file had no ledger. Had it had one, the import would not have read it: its checkpoint is stored as a template's, and a reader takes another owner's ledger to be empty, as a fork must.

## Fix

The file has the ledger's ids and its 64 answers, and the ids that a crash has undone since the last checkpoint, which only the registry has.
The new actor's epochs begin afresh, so each id and answer is moved to epoch 0. A replay would otherwise wait for a checkpoint that is far ahead, and a rewind would take the ids for newer than its target.

There were three ways to let the new actor, and no fork of it, read that ledger:

| way | verdict |
|---|---|
| Save a second checkpoint under the actor's own uid. | Its packs would have no owner in the registry until the import's last step, so the collector would need a new rule. |
| Name the heir in the manifest. | It works, but adds a field that every save must then drop. |
| Derive the actor's uid from its template's. | Chosen. It stores nothing, and old imports, whose uids are random, are as they were. |

Ids without answers were considered too. A repeat would then get `already_ran` where the original gave the answer.

The same change has a snapshot of format 6 or 7 count as one of an actor that had run, since it may be of an import: see [TOO-1](TOO-1.md). An undated one is from before there were imports.

## Test

    sudo go test ./test/backup -run ImportKeepsSpentIDs
    go test ./internal/registry -run MayHoldAnImport

## Cost

49 bytes of the file for each id. An actor whose ledger is damaged can no longer be exported, and its fork can.
