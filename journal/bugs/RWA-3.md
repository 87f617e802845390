# RWA-3. A rewind keeps a timer that was set while its snapshot was being saved

This bug is open.

## How it showed

A model that tested the fix of [HIS-2](HIS-2.md) froze the store for 1.5 s during a snapshot, while a concurrent request set a timer.
After a rewind the actor had that timer, and its guest did not. The release before that fix does not have it.

## Cause

A request that is open at a cut marks its timers `AtCut` if it responds at any time before the commit. The snapshot keeps those, though its guest may not remember them.

## Why it stays

Nearly every guest notes a timer in its memory first, and writes the header a little later. The node sees only the header, so it cannot tell on which side of the cut the guest decided.

It could mark only the responses that had begun when the guest was stopped. We did not build that, since a guest that was stopped between the two steps would then wait for ever.
That is worse than a needless call, which a guest must ignore anyway, by its `Torpor-Timer-Seq`. HIS-2 was worse for the same reason, so its fix stays.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestASnapshotHasNoTimerFromAfterItsCut
