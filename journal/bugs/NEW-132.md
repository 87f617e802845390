# NEW-132. A stop loses the timer of a very slow request whose client has gone

This bug is open. It is what [KNO-9](KNO-9.md) left.

## How it showed

A request's client went, and its guest had not begun the response 30 s after a stop's deadline. The request was cut, and the guest was saved in the middle of it. A timer in its later answer is not set.
When a whole cluster stops, a client also goes because its router has ended.

## Cause

The answer can come only on a connection, which no sleep keeps.

## Fix

The stop could wait, which is one line in `awaitedByShutdown`. But a request that hangs, and that its client gave up long ago, would then hold every stop up for an hour.
Or it could roll the guest back, which loses acknowledged work. We judged both to be worse. A drain before the stop waits for such a request.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAStopWaitsForARequestWhoseClientHasGone

## Cost

None.
