# COR-5. A rewind brought back a timer that its guest had served or cancelled

## How it showed

The model that fixed [COR-1](COR-1.md) suspected it. Another then showed two cases, on three nodes.

- A node was stopped for 1.6 s while a timer that it had fired was served, and the actor was saved again. After a rewind to that fallback, 1 guest of 8 served the timer twice.
- With no fault, a guest set a timer and cancelled it, with a snapshot after each. After rewinds to the first and then the second, 7 actors of 9 had the timer.

## Cause

A fallback's timers are copied at the next commit. The node that fires a timer may not have removed it by then.

A rewind that has no list of timers removes those from after its checkpoint, by their epochs. A timer that an earlier rewind had brought back had no epoch, and so stayed.
An empty list counts as none: the registry keeps none for a fallback, and a snapshot's becomes nil on its way to another node.

## Fix

A fallback's timers keep their nonces. A rewind looks for their calls in the fallback's ledger, as a snapshot does, and leaves out those that it finds.
The commit itself does not look, since it must not wait for the store.

A timer that a rewind brings back keeps its epoch, and a snapshot's empty list counts as a list. That is as [RZO-1](RZO-1.md) left it.

Neither case showed again in the same runs. An older node ignores the list of served timers, and an older release can read the key.

## Test

    go test ./internal/registry -run 'TestASecondRewind|TestARewindToAFallbackLeavesOut'

## Cost

A rewind to a fallback reads one more key, and a part of the ledger if a timer is due. The timers of fallbacks and rewinds from before the fix stay as they were stored.

## Review

A model that did not write the fix read it, and found [RZO-1](RZO-1.md). With that mended, it made rewinds of 12 actors on three nodes, through each router.
Each had the right timers after rewinds to fallbacks and snapshots, a repeat with the same key, and an import. With one node of the release before, none lost a timer, and 3 kept a cancelled one.

By reading, a call that is open at a fallback's cut counts as undone, so its timer is not lost. The stop of a firing node was not tried again.
