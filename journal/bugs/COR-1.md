# COR-1. A snapshot or an export kept a timer that its guest had served

## How it showed

A model that recorded clients found it. A snapshot arrived during a timer's call, and so held all of its work. After a rewind, the guest got the call again.
So did an actor that was imported from such an export. That happened to 16 guests of 16, and seven times in [the records](../record-of-format-8.md).

## Cause

The node that fires a timer removes it only after the durable answer. A snapshot that waits is made straight after the same commit, and copied every timer that the registry still had.
A rewind gives their calls new ids, so the ledger did not stop the second one.

## Fix

A snapshot and an export look for the call's id in their checkpoint's ledger, and leave the timer out if it is there and not undone.
That is the same test by which a timer ends. A call that got no answer has a new id before any checkpoint holds it, and one that is open at the cut counts as undone.

A fallback's timers are copied one commit later, in the registry, which has no ledger. It could keep a served timer if the firing node was that late. That is [COR-5](COR-5.md).

## Test

    sudo make test TESTS='-run TestARewoundGuestServesATimerOnce ./test'

## Cost

A snapshot or an export reads its manifest again, and a part of its ledger, if a timer is due within a minute.

## Review

A model that did not write the fix read it, and tried it on three nodes. It holds.

- With a snapshot or an export behind the call, none of 8 guests served the timer twice.
- Snapshots were made at six moments, from before the call to after it, and through other routers than the rewinds. Each of 6 guests served the timer once, and kept one that was not yet due.
- Of 6 concurrent guests, the 3 whose snapshots came during the call got it again. That call was open at the cut, so it counts as undone. None lost a timer.

It found [COR-5](COR-5.md) beside it. One suspicion was not tried: the ledger is asked only about a timer that is due within a minute.
A served timer is put off for longer than that if its answer has failed to reach the firing node about six times in a row, and a snapshot would then keep it.

## Again: a snapshot kept a served timer that had been put off for over a minute

### How it showed

A model that tested old suspects tried the suspicion above, with a cut between the firing node and the guest's.

### Cause

The ledger was asked only about timers that were due within a minute.

### Fix

It is asked about every timer. A crowded call is put off with no failure counted, so no field of a timer shows that it has never fired.

### Test

    go test ./internal/daemon -run TestAServedTimerIsLeftOut

### Cost

A snapshot or an export of an actor that has any timer reads a bucket of its ledger for each.
