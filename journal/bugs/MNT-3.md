# MNT-3. A backup rolled back the actors of nodes that had only stalled

## How it showed

A model that tested the operator's tools stopped both nodes for two leases, and made a backup meanwhile. The live actor lost an answered request, and the backup named nobody. The same stall with no backup lost nothing.

## Cause

A node learns of a common stall from its own lease, and then gives the others a lease to return. The command has a router but no lease, so that router never waited. No other command has a router.

A save also succeeds when a rollback has left nothing to save.

## Fix

`registry.Onlooker` counts the nodes' heartbeats. The command gives up on a node only once some other has sent a whole lease's heartbeats since the list of nodes last changed. After each save it compares the count of rollbacks, and names the actor if that has risen.

We did not forbid the command to end incarnations. Nothing ends those of a dead node until somebody asks for the actor, so every backup would have waited a minute for them.

## Test

    go test ./internal/backup -run 'AllAreSilent|DeadNodeHas'

## Cost

A backup that finds actors on a dead node waits a little over one lease. With a lease near a minute, or no live node, it names them instead.

## Review

Another model froze one of three nodes, and a second for six seconds in every seven. The backup ended after 55 s, and named the first one's actor.
With all three frozen, it failed after three minutes, saying that it needs a running node, and no actor lost a request. Each case ran once.
