# Ten times the target

2027-01-04. Status: a design that is not built.

We asked what would break at ten times the size that Torpor is designed for.
The registry's writes would break first, at about twice that size. We would then split the cluster into cells of about 1,000 nodes, each with its own registry.
Cells need no change to the protocol. Sharding the registry is needed only if any worker must be able to take any actor.

    make fleet

There is no experiment at this size to rerun. The command repeats the measurements that the arithmetic starts from.

Ten times the target is 20,000,000 actors, 6,000 wakes a second, and perhaps 10,000 nodes. **Nothing here was run at that size.** It is
arithmetic on the figures of [the fleet](fleet.md), which ran real nodes with a stand-in for their sandboxes.

## What breaks, in order

| what grows | measured at the target size | at ten times | breaks at about |
|---|---|---|---|
| 1. Writes to the registry | A wake makes 3.2, and a node makes 1.2 a second. The registry keeps up with 6,000 to 8,000 a second. | 19,000 a second for wakes, and 12,000 for heartbeats | **2 times,** or 3 with no more nodes |
| 2. A registry member's return | It takes 105 s under load, in which the registry must not lose another member | 20 minutes at least; it may never catch up | 3 times |
| 3. Compaction of the registry | It visits 4,000,000 keys, in one or two minutes. | 10 to 20 minutes, and due every 6 minutes | 4 times |
| 4. A registry member's size | 2.3 GiB of RAM, a file of 0.7 GiB, and 7 to 12 s of CPU for each collection of its heap | 23 GiB, 7 GiB, and over a minute | the quota, at 20 times |
| 5. The list of nodes | 100 kB, and 3 MiB in each node. The news of a join is sent to 1,000 nodes. | When a member dies, 10,000 nodes may fetch 1 MB each. | 5 times |
| 6. Calls to every node | `GET /v1/nodes` and `drop` take 1.3 s. | 13 s | |

The limit for writes is firm. The other limits in the last column are our guesses.

Nodes, routers and placement do not appear: their work for a wake does not change, and there are ten times as many of them.
The store has its own list, in [store-at-size](store-at-size.md).

A larger machine for the registry would not help. Each member applies every write on one thread, and a fourth member only adds a copy.

## The design

**1. Shard the registry by actor id.** There would be sixteen registries of three members, so that each has 1,250,000 actors and 375 wakes a
second, well within what we measured. A fixed table maps the 1,024 buckets that already name tombstones and batches to shards. Every step of
a lease touches one actor's keys and one node's lease, so only the lease is a difficulty. Ids, notes of garbage and the index by uid go with
their actor, so a uid must carry its bucket. A listing merges the sixteen shards. To move a bucket, mark it closed in a key that every step
of its actors compares, copy it, and change the table.

**2. Take heartbeats out of the shards.** A lease in each shard would multiply the heartbeats by sixteen. But safety never rested on the
lease: `abandon` moves the fence, and every step and every confirm compares the fence ([lapsed-leases](lapsed-leases.md)). So leases can
live in one small registry of nodes, and a router can read there that a holder is gone, and then abandon in the actor's shard with no
condition on the lease. The price is that a node which has just come back can lose an actor that today it would keep. That is a counted
rollback, not a wrong answer. Promise 3 would then speak of the fence alone, and the Spin model must be changed first. Heartbeats go to a
registry member's memory, and the member writes one record a second for all that it has heard: 3 writes in place of 12,000.

**3. Cells of about 1,000 nodes.** A shard's actors wake only in one cell, and keep their packs there. A node then knows its own cell, and
two or three registries, as it does today. A router sends a request for another cell to any of a few of its nodes. Joins, `drop`, repair and
the loss of a registry all stop at the cell's edge, and `GET /v1/nodes` is paged by cell. Templates are the only thing shared. They are
copied to each cell, and deleting one first closes it to new actors in each, and then looks for users.

Ten cells, each with a registry of its own, are enough without steps 1 and 2, since each cell is just today's target size. **So build cells
first.** They need a common entry point and a table of buckets, and no change to the protocol. Steps 1 and 2 are for a single pool, where
any worker must take any actor.

## Cheaper steps, before any of that

| step | gains | costs |
|---|---|---|
| activate and deliver in one write | a third of a wake's writes | An id would be spent before the ledger has been searched and the guest is ready, so it needs a way to be given back. |
| send three heartbeats in a lease, not six | 600 writes a second | Less room for an election. |
| keep 300,000 entries of the log, not 5,000 | a member that was away for a minute needs no whole copy | etcd copies that list at every hundredth entry, so it needs a patch. |
| move the records of long sleepers to the store | a registry in proportion to the active actors | An actor's head would be kept in two places, and a backup (which [the catalog](catalog.md) has since replaced) would be harder. |
