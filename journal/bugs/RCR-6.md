# RCR-6. A lone router answered a rewind only after a lease, if its node stalled

A model that checked a record of clients' requests found it.

## How it showed

A rewind with a wait of 2 s got 504 after 5.1 s.

## Cause

`Torpor-Wait` bounded only the dial of the node to which the call was passed.

## Fix

Once the wait is over, the router asks that node a question every 150 ms, and gives up if one has no answer for 900 ms. A node that answers keeps the deadline by itself.
That needs nothing new of an older node. The router also makes the call's key if it has none, so that its 504 names one. Exports, imports and templates still wait for the lease, since they have no deadline.

## Test

    go test ./internal/gateway/api -run TestAPassedCallWaitsOnlyWhileItsNodeAnswers

## Cost

A node that stalls for a second in a long rewind costs its client a repeat.
