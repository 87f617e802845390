# FST-2. A prune lowered the counters of the next restore

## How it showed

A model that read the code suspected it, and a Go test showed it. A restore began in generation 69. After a prune, the next began in 65, so the clients of the first would have seen their seqs and rollbacks fall.

## Cause

A restore skips a generation for each week since a backup, and takes the highest result of all the backups. That is often the oldest's, which a prune deletes.

## Fix

Before a prune deletes the summary that gives the highest floor, it keeps that one's generation and time in an object of a new kind. Older programs leave that object alone, and do not read it.

To count the weeks from the newest backup needs no object. But each new backup would then lower the floor, and so would the upgrade.

## Test

    go test ./internal/backup -run TestAPruneDoesNotLower

## Cost

A prune reads every summary, and may write two small objects. A restore skips a generation for each week since the destination's first backup of that generation, up to 520 of about 8,000.

## A drill that backs up into the original's destination

The same reading asked about that. Its backups count as the original's, so a prune may delete the original's for them. No rule can prevent it:
a drill is the same commands on the same backup as a real recovery, whose backups must be taken there. The page on backups now says so. This was not run.

## Review

A model dated a real backup's summary four weeks back, and pruned it. The release of format 8 then listed, checked, pruned and restored that destination, and kept the new objects.
Its restore had generation 65, and today's had 69. On a full disk with no ballast, a prune that keeps the floor needs 16 KiB, where 8 KiB were enough. With less it fails, and says why.
