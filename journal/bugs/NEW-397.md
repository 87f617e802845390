# NEW-397. A late snapshot of a cluster can hide from a rebuild what its copy confirmed

## How it showed

This is what the fix of [NEW-366](NEW-366.md) leaves. Its author found it by reading, and its reviewer wrote the test. It has not been shown with real processes.
A cluster and a copy of it run on one `--store`. The copy takes the tenure, and before it puts a segment, the first cluster begins a snapshot.
That lands after the copy has confirmed a change. A rebuild would then lack that change, and have others that were never confirmed.
That breaks promises 9 and 196. It lasts until the copy's own next snapshot.

## Cause

A tenure guards only the mark. A reader ignores a late segment of an earlier era, but trusts the newest snapshot, and skips the segments that end before that does.

## Fix

It is open, and there was no time to try one safely. To look for the tenure before the last put is not enough, because the writer can freeze after that.
A reader could pass over a snapshot that reaches beyond the start of a later era, but only if pruning spared the snapshot before it.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestALateSnapshotOfAClusterHidesNothingThatItsCopyConfirmed

## Cost

None so far.
