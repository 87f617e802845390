# RWA-3. A rewind keeps a timer that was set while its snapshot was being saved

## How it showed

A model that tested the fix of [HIS-2](HIS-2.md) froze the store for 1.5 s during a snapshot, while a concurrent request set a timer.
After a rewind the actor had that timer, and its guest did not. The release before that fix does not have it.

## Cause

A request that is open at a cut marks its timers `AtCut` if it responds at any time before the commit. The snapshot keeps those, though its guest may not remember them.

## Fix

Nearly every guest notes a timer in its memory first, and writes the header a little later. The node sees only the header, so it cannot tell on which side of the cut the guest decided.
For that reason the bug was at first left open: to leave such a timer out could have a guest wait for ever.

But a snapshot need not use that checkpoint. A response with timers is durable, so another is made at once, and that one surely remembers them. The snapshot now waits for it (`noteResponse` in `internal/node/fork.go`).
The guest gets no new request meanwhile, so the snapshot still holds nothing that came after it, and the rounds end.

A crash cannot choose its checkpoint, and nor can a fallback, which is one that a crash might have gone back to. Both can still leave such a timer, as api.md says. We did not reproduce that for a fallback.

## Test

    go test ./internal/router -run TestASnapshotHasNoTimerFromAfterItsCut

It used to demand that the snapshot have no timer, which would now be a lost one. It demands the timer if, and only if, the snapshot's checkpoint holds the answer.
On real processes, with the store frozen for 1.8 s during the snapshot, three of three rewinds kept a wrong timer before the fix, and none after it.

## Cost

A snapshot, and the requests behind it, wait one more save for each such round. At worst that lasts until every request that was open has been answered.
