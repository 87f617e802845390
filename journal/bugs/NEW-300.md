# NEW-300. A node on a copy of its cluster's `--store` confirms writes that the real store never gets

## How it showed

The tester of the operator's tools found it, in two runs of two. Two nodes shared a folder as their store. The folder was copied while the cluster was idle,
and one node restarted on the copy. It confirmed durable writes, whose packs went to the copy while the catalog went to the real store.
With both nodes on the real store, the actor never woke. That breaks promises 9, 16, 60 and 182.

## Cause

A node checks its store once, before it joins, and a copy of an idle store passes. It then waits for the catalog to record its start,
but never looks for that segment in its own store. The collector's later checks find the store behind, and stop the node only for an old registry.

## Fix

It is open. A node could have a running node record its start, and look for that segment before it joins. It should also stop when a later check finds its store behind.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon -run TestANodeRefusesACopyOfItsClustersStore

## Cost

None so far.
