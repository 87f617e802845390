# CLI-17. `idempotencyKey` was accepted and ignored

## How it showed

Two creates with one key made two sandboxes.

## Cause

`create` never read the header `Idempotency-Key`.

## Fix

A create, a fork or a snapshot that has the header gets 501, as any option that Torpor cannot honour does. A 504 of those calls has `Should-Retry: false`, which no test here tries with the newest SDK.

## Test

    go test ./test/e2b -run TestHardCases/idempotency-key

## Cost

A program that gives the option must leave it out.

## Review

A second engineer read the fix, and found no hole. Its test passes, and its assertions are unchanged.
