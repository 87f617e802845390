# D14. Only one of an E2B sandbox's clients was told of a rollback

## How it showed

Two clients had used a sandbox, and it crashed. The first to call got `data_loss`. The other read old files with no error.

## Cause

The workspace had one count of the rollbacks that had been told, and all the clients of one API key had the same access token.

## Fix

Each `connect` gets a number, at the end of its access token, and the workspace keeps a count for each number. No number is used twice. The counts are kept as runs of numbers, of which there are at most 256. Past that, the oldest share the lower count, so a client may be told twice but never misses a rollback.

## Test

    go test ./test/lifecycle -run TestEveryClientIsToldOfARollbackOnce

The planted bug is `e2b-tells-only-one-client`.

## Cost

A workspace has the new fields `Clients`, `Connects` and `LastConnect`. A signed URL costs one more hash for each client that is tried, which was not measured. A client whose `pause` reported a crash is told again by its next command. Torpor's own API answers a numbered access token with 401, and not 403.

## Review

The first fix had 64 numbers, and used them again. A client that was silent during a crash and 63 later connects then read old files with no error.
Now no number is used twice, which `TestNoNumberOfConnectsHidesARollback` and `TestNoClientCountsAsToldOfMoreThanItWas` show.

A signed URL names no token, so a router must try each number. It tries the creators and the newest 63 connects first. The others are tried under a lock of their own, so a stranger
can delay only the URLs of such old clients, which then get 429. A forged URL costs one hash for each connect, within the request's wait. That was not measured. The field `Clients` has a new form.
