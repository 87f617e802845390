# KD-18. A repeat's error advised a new id for a request that the guest had finished

## How it showed

A model that tried the suspected bugs on the real programs showed this. A checkpoint held the start of a concurrent request. After a crash the guest finished it, and a client that followed the advice paid twice. It is also KE-22.

## Cause

Such a request and one that was wholly undone had the same entry in the ledger.

## Fix

The entry says which it is. The repeat is told that the outcome is unknown, with `in_part`, and gets no advice to use a new id.
It keeps the code `rolled_back` and its place in `lost`, since it must never look safe, and since clients repeat `interrupted` for minutes. So a client that sends everything in `lost` again can still do the work twice, as the script that showed this does.

## Test

    go test ./internal/router -run TestTheOutcomeOfARequestThatACheckpointHoldsHalfOf

## Cost

None.
