# D14. Only one of an E2B sandbox's clients was told of a rollback

## How it showed

Two clients had used a sandbox, and it crashed. The first to call got `data_loss`. The other read old files with no error.

## Cause

The workspace had one count of the rollbacks that had been told, and all the clients of one API key had the same access token.

## Fix

Each `connect` gets a number, at the end of its access token, and the workspace keeps a count for each number. There are 64 numbers, because a signed URL names no token, and a router must try each. So the creator and the last 63 connects are each told. An older client shares a number with a newer one, and may still miss a rollback.

## Test

    go test ./test/lifecycle -run TestEveryClientIsToldOfARollbackOnce

The planted bug is `e2b-tells-only-one-client`.

## Cost

A workspace has the new fields `Clients`, `Connects` and `LastConnect`. A signed URL costs one more hash for each client that is tried, which was not measured. A client whose `pause` reported a crash is told again by its next command. Torpor's own API answers a numbered access token with 401, and not 403.
