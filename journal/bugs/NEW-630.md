# NEW-630. A node that thawed took its new lease only after a check against the store

## How it showed

CI found it, on a swamped machine. `TestScenarios/all-leases` failed with "these faults roll back no actor".
All four nodes thawed together. They had their new leases after 2.5, 4.1, 4.3 and 7.2 s, and the first gave up on three actors of the last after 5.6 s.

## Cause

A node that has been frozen has lost touch with the registry, so its calls wait until it has checked the registry against the store's catalog.
The heartbeat was exempt from that wait, but the calls that take a new lease were not. So the node whose check was slowest looked dead to the others.
The logs do not time the check. They show that the last node's first answers from the registry came after 6.5 s, and its lease just after them.

The announcement of a drain waited for the check too, in the goroutine that sends the heartbeats. That could cost a node a lease which it still had.

## Fix

Nothing that keeps a lease waits for the check. All else still does, so the node confirms nothing meanwhile.
A new lease used to write a lasting key, which in an old registry could have hidden a write that the registry had lost. It now writes `jr/NAME`, which the catalog does not keep.
[NEW-631](NEW-631.md) gives the other nodes more time as well.

## Test

The first two failed before the fix. The third guards the new key.

    go test ./internal/registry -run 'TestANewLeaseWaitsForNoCheck|TestAnAnnouncementWaitsForNoCheck|TestALateCopyOfANewLease'

## Cost

The registry has one more key for each node that has ever lost its lease. A node that thaws and cannot read the store now has a lease,
so its actors wait for it, as they do for any node that is in doubt.

## Review

No way to a wrong answer or to lost data was found. **Only read:** taking a lease and announcing a drain write no key that the catalog keeps, so they cannot replace or clear the note of a write that the registry may have lost.
They still carry the test of the registry's identity and mark. Every confirm, commit and read for a client still waits for the check, and each of the two guard keys stops a late copy of either kind of take.
Routers may send new wakes to a node that has a lease and is in doubt, which costs time.

**Run:** the tests of `internal/registry` under the race detector, and `all-leases` once. Both passed. No old registry was put under a real cluster for this review.
