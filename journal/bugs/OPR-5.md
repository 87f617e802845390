# OPR-5. After a change of the secret, no secret that was left opened a backup

## How it showed

A model that tested the operator's tools found it. The documented steps, and `torpor up` itself, delete the old secret. Every destination was under that one until its next backup, and an offline one for good.

## Cause

A destination has only its own wrapping of the data key, and a change cannot reach it.

## Fix

Before it changes the store, `secret change` adds the old secret's wrapping key, and those that the old file carried, to the new secret's file. A backup is opened with any of them, and a restore wraps the data key under the present secret alone.
The additions are no part of the secret, so a machine with the file as it was first made still joins. No fix can make that first copy open the backups, since it was made with no knowledge of them. The steps therefore have it copied again.

To carry the data key itself would have kept the line short. But a leaked file would then open the store even after the next change. A second file would have been one more thing to lose.

## Test

    go test ./test/backup -run TestTheNewestSecretOpensABackupFromBeforeItsChanges

## Cost

The file grows by 57 bytes with each change, and `--new-secret-file` must be writable. Changes that an earlier release made are not covered.
