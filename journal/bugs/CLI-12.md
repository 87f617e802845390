# CLI-12. `setTimeout(Infinity)` had a sandbox deleted in five minutes

## How it showed

A sandbox with an hour left had 300 s left after the call, which succeeded.

## Cause

The SDK sends `null` for `Infinity`, and the router could not tell that from a field that was left out.

## Fix

Every call refuses a timeout of `null` with 400. `setTimeout` also has no default.

## Test

    go test ./test/e2b -run TestHardCases/endless-timeout

## Cost

None.

## Review

A second engineer read the fix, and found no hole. Its test passes, and its assertions are unchanged.
