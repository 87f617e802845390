# STF-4. A folder that ran out of inodes stayed full for good

## How it showed

A model that tested the stores put the store on ext4 as `mkfs -T largefile` makes it. Small actors used up the inodes while 324 of 500 MiB were free. Deletions then freed nothing, and after a restart no actor was served.

## Cause

The reserve and the ballast counted only bytes, and each segment of the catalog needs a new file. `EDQUOT` was not taken for a full store at all.

## Fix

A disk has a reserve of inodes too. The ballast is [STF-1](STF-1.md)'s, and is given up at `ENOSPC` or `EDQUOT`, whatever `statfs` says. No test has a real quota on a folder.

## Test

    go test ./internal/storage/store -run TestAFullStoreCanAlwaysBeEmptied

## Cost

An eighth of the inodes, and at most 1,024, hold no packs.
