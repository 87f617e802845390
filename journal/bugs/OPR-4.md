# OPR-4. `backup create` backed up an old copy of the store

## How it showed

A model that tested the operator's tools found it. With a `--store` that named an old copy, `create` and `check` both succeeded, and the backup had the day of the copy.

## Cause

`create` waited for the registry's mark, and then took whatever catalog it found.

## Fix

The command checks the store against the registry before it touches the destination, as in [OPR-1](OPR-1.md). The catalog that it copies must also reach the registry's mark, since a fresh copy falls behind only with the backup's own saves.

## Test

    go test ./test/backup -run TestAnOldCopyOfTheStoreIsNeitherBackedUpNorGrown

## Cost

A backup lists the store's objects a few times more.
