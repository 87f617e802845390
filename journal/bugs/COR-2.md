# COR-2. Requests that wait behind a move run out of order

This bug is fixed: see [order by refusal](../order-by-refusal.md). What follows was written before that.

## How it showed

A model that recorded clients sent a slow request, a move, and six requests 250 ms apart to three routers. They ran out of order in 6 rounds of 8, and in none of 32 with no move.

## Cause

The reservations of [REC-9](REC-9.md) are only in the old node's mailbox. After the release, other routers' requests race to a new one, while those behind the move wait at their router for its answer.

In every round that failed, some requests ran on the old node. It still had the actor in RAM, so another router woke it there before the move's wake began. The move then started again.

## Fix

For 500 ms after the release for a move, the old node turns back any attempt to wake the actor from that record. Routers read the record again, and so follow the move.
The new node holds the requests that came before the move ended for 250 ms, in which the others arrive, and its mailbox sorts them.

Both waits end by the clock, so neither can hang a request. No message has a new shape. The move's resume now has `Move` set, which an older node ignores.

On three nodes, 23 rounds of 40 were out of order before, and none of 40 after.

## The bound

It is that of REC-9. A router that needs over 250 ms to follow can be passed, and so can the move itself if its wake has not begun in 500 ms.

## What was left open

An actor also changes nodes in a drain, a stop, or when its node has no worker. With a drain in place of the move, 3 rounds of 48 were out of order.

Two designs were worked through, and not built.

- The same wait at the new node. A request holds a worker while it waits, so each worker would take at most four such actors a second. That is the wrong price just when a whole node's actors move, or workers are short.
- The old node hands its reservations to each router that it turns back. That needs a new protocol, and so an upgrade that cannot roll.

## Test

    go test ./internal/router -run TestRequestsKeepTheirOrderThroughAMove
    go test ./internal/router -run TestRequestsKeepTheirOrderThroughADrain

The first replaces a marked test of the same name. That stalled the move's router for 5 s and left the wait at 500 ms, so no fix within REC-9's bound could pass it.
The new one lengthens the wait, as REC-9's does, and fails if either of the two waits is taken out.

## Cost

A request that comes during a move is delivered up to 250 ms after it, and its actor keeps a worker meanwhile. One with a short `Torpor-Wait` can be refused for that.
If a move's wake fails or waits, other requests wait for up to 500 ms, in which each router reads the record about 30 times.

With six clients calling an actor that is moved without a break, the median call took 440 ms, where it took 209 ms. The slowest took 556 ms, where it took 1,174 ms. None failed.

## Review

A model that did not write the fix read it, and tried it on three nodes. It holds: none of 18 rounds was out of order, and the scenarios `drain`, `rolling` and `waiting-drain` passed once.
With one node of the release before, 4 rounds of 18 were out of order, each in a move away from that node. No request failed.

The new test is as strict for a delay within the bound, and checks three calls and the node. The old one also asked for order beyond the bound, which the fix does not give.
It passed 30 times with the race detector on a swamped machine. That it fails without either wait was not tried again.

The fake guest of the router's tests may log "a frozen guest got a request". That is not from this fix: the release before logs it too.
A test of a stop cuts a request off and freezes the guest, before the goroutine of the guest's handler has run.
