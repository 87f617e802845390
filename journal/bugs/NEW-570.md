# NEW-570. The guest agent's client could call a command undelivered that had run

## How it showed

The third tester of the clients suspected it from the code, and a unit test showed it. A call got `unconfirmed`, and then `not_delivered` for five minutes.
The client gave up with the last error, which tells its caller that the call can safely be made again. It has not been shown on a real cluster.

## Cause

`send` repeats a call under one id, and kept only the last attempt's error.

## Fix

If any attempt may have been delivered, it gives up with that attempt's error.

## Test

    go test ./client/agent -run TestACallThatMayHaveRunIsNotGivenUpAsUndelivered

## Cost

None.

## Review

The test fails with the fix undone, and runs on a fake clock. The rest was read, and nothing was found.
