# NEW-132. A stop loses the timer of a very slow request

This bug is open. It is what [KNO-9](KNO-9.md) left.

## How it showed

A request's client went, and its guest had not begun the response 30 s after a stop's deadline. The request was cut, and the guest was saved in the middle of it. A timer in its later answer is not set.
Since [NEW-195](NEW-195.md) that also happens to a client that still waits: after 35 s when the whole cluster stops, and otherwise after 10 minutes.

## Cause

The answer can come only on a connection, which no sleep keeps.

## Fix

The stop could wait, which is one line in `awaitedByShutdown`. But a request that hangs would then hold every stop up for an hour.
Or it could roll the guest back, which loses acknowledged work. We judged both to be worse. A drain before the stop waits for such a request.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAStopWaitsForARequestWhoseClientHasGone

## Cost

None.

## Review

We found no way that loses neither the timer nor an hour. The node cannot tell a slow guest from one that hangs, and a timer exists only once the guest has written it.
