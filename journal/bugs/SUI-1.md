# SUI-1. A test of garbage and backups passed only when its backup had timed out

## How it showed

A model that ran the project's own checks found this. `TestGarbageWaitsForABackupAndForAnExport` failed in 9 runs of 48, after 61 s.

## Cause

The test's setup deletes a template. A template's packs count as lent, and those rightly wait until no backup is under way. So that note went only when the guard expired after a minute, which raced with the test's own minute. Every passing run took 60 s, and showed nothing about `Advance`. The collector is right, and this has nothing to do with KB-54.

## Fix

The test collects the setup's garbage first, and now also demands that the guard is still alive at its end.

## Test

    go test ./internal/service/gc -run TestGarbageWaitsForABackupAndForAnExport -count 10

## Cost

None. The test takes 0.3 s.
