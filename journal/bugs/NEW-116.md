# NEW-116. The death of a proxy between two nodes ended a live node's lease

## How it showed

The audit's inventory called it R9. A proxy's kernel closes a lifeline and refuses new connections, just as a dead node's does. The node's actors could be rolled back, and a second lifeline's late verdict could end its next lease.

## Cause

A watcher could not tell whose kernel had closed the connection.

## Fix

The node says which port it sees the connection come from, and the watcher keeps a lifeline only if that is its own. A verdict is then about the node's own process, which takes no next lease.
A proxy that keeps its client's port, or picks the same by chance, is still not noticed.

## Test

It failed before the fix.

    go test ./internal/node/peer -run 'TestTheDeathOfAProxyIsNotTakenForTheNodes'

## Cost

Behind a proxy, or NAT that changes ports, a dead node's actors wait for its lease to run out. The lifeline's protocol has a new name, so old and new nodes keep none to each other.

## Review

A reviewer saw the test fail without the fix. `--netns` puts no NAT between nodes. Where a port is changed, the watcher only has no lifeline, and dials again each second.
