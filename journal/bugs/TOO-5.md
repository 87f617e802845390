# TOO-5. One damaged summary stopped every later prune

## How it showed

A model that tested the operator's tools found it. The summary was that of the oldest backup, which the prune was to delete.

## Cause

A prune read every summary.

## Fix

It reads only those of the backups that it keeps.

## Test

    go test ./internal/backup -run TestAPruneDeletesAnOldBackupWhoseSummaryIsDamaged

## Cost

None.
