# COR-3. A pipelined request runs after a later one of another router

## How it showed

A model that recorded clients sent two requests on one connection, of which the first was slow. A third reached another router 500 ms later, and ran before the second, in 12 rounds of 12.
With a connection for each, that happened in none of 6.

## Cause

A router reads a pipelined request only after the answer before it, so the request reserves no place. The router refuses it if a later one of its own has gone ahead, but knows nothing of other routers'.

## Why it is open

No fix has been built. Later requests cannot wait for it, since the answer before it may take any time, or depend on them.
The node could refuse it, if its attempt said how early it may have come. That changes the messages between nodes, and would refuse most pipelined requests to a busy actor.

## Test

    sudo make test KNOWN_BUGS=fail TESTS='-run TestAnotherRoutersRequestPassesNoPipelinedOne ./test'
