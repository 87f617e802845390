# UPG-5. A restore marked its store with the previous format

## How it showed

A model that tested upgrades restored a backup of format 11, and started the program of format 10 on it. That rebuilt the registry, and replaced the catalog, before it refused.

## Cause

A process learns its cluster's format from the registry, and a restore or a growth has none. So it wrote the previous one.

## Fix

Both first read the format from the keys that they are about to write.

## Test

    go test ./internal/backup -run TestARestoredStoreHasTheFormatOfItsBackup

## Cost

The backup's records are read once more.
