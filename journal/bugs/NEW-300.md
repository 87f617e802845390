# NEW-300. A node on a copy of its cluster's `--store` confirms writes that the real store never gets

## How it showed

The tester of the operator's tools found it, in two runs of two. Two nodes shared a folder as their store. The folder was copied while the cluster was idle,
and one node restarted on the copy. It confirmed durable writes, whose packs went to the copy while the catalog went to the real store.
With both nodes on the real store, the actor never woke. That breaks promises 9, 16, 60 and 182.

## Cause

A node checks its store once, before it joins, and a copy of an idle store passes. It then waits for the catalog to record its start,
but never looks for that segment in its own store. The collector's later checks find the store behind, and stop the node only for an old registry.

## Fix

Before a node of such a cluster joins, or may write the catalog, it makes a lasting change and waits for a running node to put that in the catalog.
It then checks again, and a copy lacks that segment. If no other node has a lease, its own store becomes the cluster's, and the other is refused from then on.
It checks once more after it has recorded its start, which settles nodes that start together. A node also stops if its collector finds the store behind.

A node still starts while the store refuses puts, since it may be needed to delete actors. It is then checked as soon as the catalog moves again, while it already serves.
By the code, a write that is confirmed during that one check could still be only in the copy. No test has tried that.

## Test

The first test failed before the fix. The tester's script now ends with the node refused.

    go test ./internal/daemon -run 'TestANodeRefusesACopyOfItsClustersStore|TestANodeStopsWhenItsCollectorFindsTheStoreBehind'

## Cost

On a folder or a bucket, each start of a cluster's node takes one more segment and two more checks. If all the other nodes are dead or frozen,
it waits for their leases to end, and for 30 s at most. Store servers and lone nodes are not affected.

## Review

A developer who did not write the fix ran three nodes on one folder, under durable load, and looked for an honest start that is refused or hangs. There was none, and no confirmed write was lost.
A start took 8 to 9 s after `kill -9` of every node, and 9.5 s while both other nodes were frozen. It took 0.5 to 1.5 s in eight rounds with one node killed and another paused,
and 0.5 s after a kill during the start. On a full disk it took 0.5 s, or 8 s if every node had been killed. A copy of that full store was refused. No bucket was tried.

Reading found that a store which refuses even the catalog lets a copy in: see [NEW-365](NEW-365.md). Its fix replaces the two later checks above, and the runs were made with it.
