# DR-6. A prune deleted what a new backup or a running restore needed

## How it showed

A model that reviewed the design found it, and another showed it. A prune was suspended until its turn had run out, and then deleted packs that a backup had taken up meanwhile. A nightly prune also deleted the backup that was being restored.

## Cause

A prune listed its victims once, and no store can refuse a late deletion. A restore took no turn.

## Fix

A prune stores its list of victims, and then sees that no backup has begun. A later backup gives a spare, under another name, to each victim that it needs, and reads fall back on that.
A look at the turn before each deletion would only have narrowed the gap. To refuse such a backup would have let a killed prune keep backups out for good, and no later prune can show that the first is dead.
A loss now takes two unfinished prunes that both go on, of which the later has listed the spare.

A restore takes a backup's turn. It goes on without one if the destination is read-only, and beside a prune that has already begun, since a killed prune must not delay a recovery.

## Test

    go test ./internal/backup -run 'TestASuspendedPruneCannotHarmALaterBackup|TestARestoreKeepsPrunesOut'

## Cost

A prune writes 8 bytes for each victim, which stay for a year if it is interrupted. A restore from a read-only destination takes 3 s longer.
