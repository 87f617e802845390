# NEW-631. After a stall that struck every node, routers gave up on the others too soon

## How it showed

It is the other half of [NEW-630](NEW-630.md), in which a router gave up on a live node soon after its own new lease. The second and third cases below were found by reading.

## Cause

- A router whose own lease had lapsed gave the others 2 s by the clock, however slow the registry was.
- A router that heard of another node's lapse 250 ms before it heard of its own gave up on that node for good, and abandoned its actors with no further wait.
- A stall of about a lease ends only some leases. A router that had just kept its own gave the others 250 ms.

## Fix

A session is recovering from the loss of its lease, or from two thirds of a lease without a renewal, until six more heartbeats have been answered.
That is one lease, and longer if the registry or the node stalls. Meanwhile its router gives up on no node, and abandons no actor unless its node has restarted.

## Test

Each failed with its part of the fix taken out.

    go test ./internal/registry -run 'TestASessionRecovers|TestASessionThatNearlyLapsed'
    go test ./internal/router -run TestARouterThatLearnsLateOfItsOwnLapseAbandonsNoActor

## Cost

A router that has just been stalled or cut off takes over a dead node's actors up to a lease (5 s) later, where it was 2 s. Other routers are as quick as before.

## Review

**The cost is wider than it says above.** A stall of the registry for two thirds of a lease makes every router recover, and the wait grows with `--lease`.
It holds even for a node whose process is known to have died, whose actors [the documents](../../docs/deploy.md) said were taken over at once. They now name this wait. It costs time, and no answer.

**Run,** once each, at a load of about 390: the registry was stopped, and soon afterwards the holder of an actor was killed. With a lease of 15 s the actor answered 8.1 s after the kill, and 3.7 s after it if the registry had not been stopped.
With a lease of 5 s and a stop of 4 s it took 6.4 s.

**Only read:** the tests that have long leases. None was found that revokes or stalls a router's own lease and then needs a takeover, and the checker prints the time of a failover without bounding it.
The router's tests under the race detector ran out of their ten minutes at that load, with none running for as long as a minute. One had failed, over a wait of 500 ms in which no lease plays a part.
