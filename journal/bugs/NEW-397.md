# NEW-397. A late snapshot of a cluster can hide from a rebuild what its copy confirmed

## How it showed

This is what the fix of [NEW-366](NEW-366.md) leaves. Its author found it by reading, and its reviewer wrote the test. It has not been shown with real processes.
A cluster and a copy of it run on one `--store`. The copy takes the tenure, and before it puts a segment, the first cluster begins a snapshot.
That lands after the copy has confirmed a change. A rebuild would then lack that change, and have others that were never confirmed.
That breaks promises 9 and 196. It lasts until the copy's own next snapshot.

## Cause

A tenure guards only the mark. A reader ignores a late segment of an earlier era, but trusts the newest snapshot, and skips the segments that end before that does.

## Fix

On a shared store, a node puts a notice before its snapshot, and then looks whether its cluster still has the tenure (`catalog/notice.go`).
If the node has lost its own, a rise of its registry's mark past a new claim will do, so a long snapshot still outlasts a change of writer.
The node can still freeze after that look. But then the next writer finds the notice, which names the claim at which the snapshot ends.
If its own registry has not made that claim, it begins with a snapshot of its own, in a later era. Readers are unchanged.

## Test

    go test ./internal/catalog -run 'TestALateSnapshotOfAClusterHidesNothingThatItsCopyConfirmed|TestASnapshotOutlastsATakeoverWithinItsCluster'

The first test had to change. It froze the node in the snapshot's own put, which a node without the tenure no longer reaches. That case now freezes it in the put before,
and a second case freezes a node that has the tenure in the snapshot's put. The assertions are the same. The first case fails without the look for the tenure,
and the second fails if the next writer ignores the notice.

## Cost

The catalog has objects of kind 11. On a shared folder or bucket, a snapshot takes one more put and one more read, and a change of writer takes one more listing and a read.
A writer also begins with a snapshot if no segment has followed the last one, and the registry has compacted that claim away. None of this was measured.

## Review

The reviewer only read the fix, and found no fault. The changed test is as strict: it keeps both assertions, and adds a case and the late node's pruning. It passed 15 times of 15 at a load above 150.
