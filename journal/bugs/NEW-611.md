# NEW-611. E2B's `createSnapshot` was refused with 429, although it had made the snapshot

## How it showed

The fourth tester of the clients found it, with two of four store servers frozen for 20 s. A 429 says that nothing was done, so the SDK repeated the call.
That got 409 for the caller's own snapshot, or made a second one if the call gave no name. It breaks promise 147.

## Cause

`createForks` tries again after `unconfirmed`, and returned only the error of its last try.

## Fix

After a try that was in doubt, a refusal or a 404 becomes `unconfirmed`. The tester's script now gets 504 from a real cluster.

## Test

    go test ./internal/gateway/e2b -run TestAForkThatMayBeMadeIsNotRefused

## Cost

Such a call is no longer repeated by the SDK itself.

## Review

The tester's script gets 504 from a real cluster. The test could fail by chance, which is [NEW-660](NEW-660.md).
