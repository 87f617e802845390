# COR-3. A pipelined request runs after a later one of another router

This bug is fixed: see [order by refusal](../order-by-refusal.md). What follows was written before that.

## How it showed

A model that recorded clients sent two requests on one connection, of which the first was slow. A third reached another router 500 ms later, and ran before the second, in 12 rounds of 12.
With a connection for each, that happened in none of 6.

## Cause

A router reads a pipelined request only after the answer before it, so the request reserves no place. The router refuses it if a later one of its own has gone ahead, but knows nothing of other routers'.

## Why it was left open

Later requests cannot wait for it, since the answer before it may take any time, or depend on them. So it can only be refused, or run late.

[A fix](../order/refuse-passed.patch) was built and measured. The attempt said how early a pipelined request may have come. The mailbox remembered the latest arrival that it had taken from each router,
and refused the request if one of another router was later.

| on three nodes | as it is | with the attempt |
|---|---|---|
| The case above | 6 of 6 were passed. | None of 6 was. |
| The same for a second actor, which is paused with `drop=true` after the later request | 6 of 6 were passed. | 6 of 6 were passed. |
| Pipelines of eight requests of 50 ms, while another router's client calls that actor too | None of 112 was refused. | 286 of 384 were refused. |

It was left out for three reasons. It refuses three quarters of the pipelined requests to a shared actor. It needs a new protocol, and so an upgrade that cannot roll.
And it is not whole, since a mailbox forgets. To close that, the actor's record would have to keep the time of its last arrival, which two routers could compare only by their wall clocks.

A router could instead refuse every pipelined request that has waited 100 ms. That is whole, and needs no message. But it would end pipelining behind any slow request, which works today.

## The bound

A pipelined request arrives, for other routers, when the answer before it ends. Only a request that reaches another router before then can pass it.

## Test

    sudo make test TESTS='-run TestAnotherRoutersRequestPassesNoPipelinedOne ./test'

## Cost

None, since nothing has changed. A client that needs the order across routers sends each request on a connection of its own, or waits for the answer before.
