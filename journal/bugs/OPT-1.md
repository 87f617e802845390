# OPT-1. A restore that was interrupted and run again made the count of rollbacks fall at the next restore

## How it showed

A model that tested the operator's tools killed `backup restore --join` in its last step, and ran it again. Each actor then had 66,000,000,000,000 rollbacks, and a range in `lost` of seqs that it had never had.
A later restore from the same destination began lower, and the durable request that it undid was in neither `lost` nor `restores`.

## Cause

A restore ends with a rebuild, which leaves the counters of a record that is fresh from a restore. It knew such a record by an epoch at or above the new generation's floor.
The killed rebuild had bid for that generation, so the next one had a higher floor, and counted as a rebuild of the restored cluster. The first start after `restore --dir` has the same code.

## Fix

A rebuild of a half-rebuilt registry leaves out the generations that were taken since the one that it has read. It does not under `--accept-loss`, where one of those may have served.

## Test

    go test ./internal/catalog -run TestTheInterruptedRebuildOfARestoreRaisesNoCounter

## Cost

None. The counters still leap if the members are emptied between the two runs, or in the case of [OPT-4](OPT-4.md).

## Review

Another model ran the script again, and the count rose at the second restore. By its reading, only a record that no generation has served can be taken for fresh, unless the store has been put back to the very state that the restore left.
