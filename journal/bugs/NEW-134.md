# NEW-134. A deleted actor's memory stayed in another node's RAM

The audit's inventory called it G12.

## How it showed

A hint had restored an actor on a node that had not run it last. The actor was deleted, and that node kept its sandbox until it needed the room.

## Cause

A router told only the actor's last node of the deletion.

## Fix

If the actor has a checkpoint, the router also has every node drop it from RAM. The DELETE does not wait for that. A node that misses the message keeps the sandbox, as a cache that it can evict.

## Test

    go test ./internal/router -run TestADeletedActorLeavesEveryNodesRAM

## Cost

The deletion of an actor that has a checkpoint sends one message to each node.

## Review

The test fails without the fix. The message names the actor's UID, so it cannot touch a newer actor with the same id.
