# HIS-2. A crash lost timers that a concurrent guest had set during a cut

## How it showed

A model that checked its record of clients' requests against the promises found it. The guest wrote whole answers with timers a moment before it was stopped for a checkpoint. After a crash it remembered them, and no call came. That breaks promise 119.

## Cause

Those requests counted as open at the cut, since the node had not yet read their headers. So the commit did not wait for their timers. A crash then put them in `lost`, which also hid any timer that had been stored.

## Fix

Before its commit, a save asks the link how much the guest has sent for each request that was open, and waits until any header among that has its timers in the registry (`awaitTimersOf`).
A timer that such a request sets before the commit is marked `AtCut`, and outlasts the loss of its request. No node can tell on which side of the cut the guest decided, so such a timer may be called needlessly.

A header that is still in the guest's own kernel at the commit is not seen. Its connection is reset after a crash, like that of any response which is cut.

## Test

    go test ./internal/router -run TestACrashLosesNoTimerThatWasSetDuringTheCut

## Cost

Each frame from a guest takes one more lock. A commit may wait for one write of timers.
