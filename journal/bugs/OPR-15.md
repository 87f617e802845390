# OPR-15. A restore that was interrupted after its copying refused to run again

## How it showed

A model that tested the operator's tools found it. The second run said that the store had a cluster already.

## Cause

Any store that had a data key was refused.

## Fix

If the store has this backup's catalog and nothing later, the restore reads it for the list of damage, and goes on to the rebuild.

## Test

    go test ./internal/backup -run TestARestoreThatHasFilledItsStoreCanBeRunAgain

## Cost

None.
