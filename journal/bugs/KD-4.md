# KD-4. A prune deleted the last sound backup

## How it showed

It is also KE-12. It was a known issue, and a model that tested the suspected bugs showed it: one bit rotted in the newer of two backups, `check` said so, and `prune --keep 1` deleted the older.

## Cause

A prune went by the summary, and by the names of the packs.

## Fix

A prune that may delete a backup reads all of each that it keeps, with the sandbox builds that those need, and counts only the whole ones. A record of the last check would not have helped where none was made.
It gives each damaged pack a flaw, as in [OPR-3](OPR-3.md), so that the next backup mends it, and the prunes go on.

## Test

    go test ./test/backup -run TestDamageInADestinationIsNamedAndMended

## Cost

Such a prune reads each pack of the kept backups once, where it read only manifests.
