# OPR-14. `backup create` deleted the files in its destination's folder `tmp`

## How it showed

A model that tested the operator's tools found it. Two files of the operator's in `DEST/tmp` were gone after a backup. A node's `--store` had the same code.

## Cause

Every file there that was not locked was taken for a dead writer's.

## Fix

Only names that a writer can have made are removed: 26 characters of base32. `torpor up` had the same mistake with any file whose name began with `secret.old-`, and now deletes only the numbers that it gives.

## Test

    go test ./internal/storage/store -run TestAFolderLeavesTheFilesOfOthersInTmp
    go test ./internal/admin/localcluster -run TestOnlyTheOldSecretsThatWereKeptAreForgotten

## Cost

None.
