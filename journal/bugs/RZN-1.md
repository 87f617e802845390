# RZN-1. A fenced incarnation still held requests behind a pause or a fork

## How it showed

A model that reviewed the fix of [FIN-2](FIN-2.md) found it. A pause or a fork came through the holder's own router, and waited behind a long request. The node was frozen for 8 s, and the actor went on elsewhere.
The pause or fork was refused after its whole wait, and so was each call of a router that remembered the old holder: 6 requests of 6. None was refused if it came through another router, or if none waited.

## Cause

The node asked about the fence only if the first request in the mailbox had been sent from memory. A fence that a router has read can also grow old while its request waits.

## Fix

The node also asks while the first request waits and the guest owes a response.

To ask for any request that waits is simpler. But each wake of over a second would then ask, just after its activation has given the answer.

## Test

    go test ./internal/router -run TestAFencedIncarnationHoldsNoPause

## Cost

It is that of FIN-2, for a few more requests.

## Review

Another model kept requests queued through pauses, moves, forks, rewinds, a drain and a frozen registry. No healthy incarnation ended.
