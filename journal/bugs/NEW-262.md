# NEW-262. A sandbox outlived its node if its guest opened a file just then

## How it showed

The author of the fix of [NEW-157](NEW-157.md) saw `TestAKilledNodeLeavesNothing` fail at a load of 500. It failed again in one of 60 more runs.
The guest was still running and writing its files, and the descriptor of the sentry's connection to the node had become one of the guest's files.

## Cause

When the node dies, the sentry's server of calls closes that connection, and another goroutine that polls it exits the process.
A poll that is woken looks its descriptor up again. If the server had closed it and the guest had opened a file under the same number, the poll went back to sleep for good.

## Fix

With patch 0202, the sentry also exits when that server ends.

## Test

    go test ./internal/sandbox/gvisor -run TestAKilledNodeLeavesNothing

It loses the race only now and then. We tried to force that with a call that the sentry cannot parse, but the old sentry exited for that too.

## Cost

None.

## Review

The test passed 30 runs on a busy machine. The race was not forced.
