# CLI-103. `actor export` did not warn of a rollback

## How it showed

A model that tested the clients read it in the code, and a test then showed it. It is [USE-4](USE-4.md) for an export.

## Cause

The command dropped the count that its answer had.

## Fix

It warns as `fork` and `snapshot` do.

## Test

    go test ./cmd/torpor -run TestEachCallerIsWarnedOfARollbackOnce

## Cost

None.
