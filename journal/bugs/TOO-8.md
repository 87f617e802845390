# TOO-8. While the cold tier's bucket was away, no actor was backed up

## How it showed

A model that tested the operator's tools found it. One cold actor made the whole backup fail.

## Cause

A backup went on only past a pack that was missing or damaged.

## Fix

A cold pack that cannot be read after the usual tries counts as missing, so its actor is named. The bucket is then left alone for a minute, so that each actor does not wait in turn.

## Test

    go test ./internal/backup -run TestABackupGoesOnWithoutTheColdTier

## Cost

None.
