# Talking to etcd

## The problem

Every request costs a write and a read in the registry, and a node that loses its lease may lose its actors' unsaved
work. Our early experiments showed that etcd is fast enough: with 3 members and 2,000,000 records, 21,000
compare-and-swaps a second, or 45,000 in batches of 16. They also showed that its client is not made for a member that freezes:

- it keeps sending a third of its calls to the frozen member;
- its `KeepAlive` lost up to 1,000 of 1,000 leases behind a frozen leader;
- a thawed ex-leader once had stale revocations committed.

## Going round a member

We use etcd's gRPC stubs, with one connection to each member. A call starts at the member that last answered,
and every 150 ms tries the next, without giving up on the earlier ones. It must come back to members that it has
tried, because a follower forwards a write to the frozen leader, where it is lost. Elections begin after 0.7 s, not etcd's 1 s.
(With a thousand clients those copies buried the registry. [The fleet](fleet.md) changed this, the watch's probe, and the reads below.)

The slowest write and read of six busy clients, in two runs on a busy machine:

| fault | ms |
|---|---|
| frozen or cut-off follower | 154 to 159 |
| frozen, killed or cut-off leader | 831 to 1,168 |

A watch is silent behind a frozen member, so it makes a linearizable read on that member twice a second, and moves if that fails.

## Leases: our wrong guess

We first kept etcd's leases, with a keepalive of our own, and took the stale revocation for a rare event that we need only
survive. The first run of our test froze the leader for 8 s. **When it thawed, all six nodes lost their leases.**
etcd does ask whether it still leads before it revokes, but skips the question if its raft loop has ticked lately, and
on thawing that loop ticks at once. The revocations are unconditional, and the new leader obeys them.

| option | verdict |
|---|---|
| survive it | We do, but every frozen leader would start a race between nodes and routers for each unsaved actor |
| stop followers from forwarding proposals | raft has the setting, etcd does not expose it, and it would stop ordinary writes too |
| patch etcd | one more fork to carry |
| **a heartbeat key, ended by compare-and-swap** | a stale verdict loses the comparison. 90 lines |

A node rewrites its heartbeat six times in a lease. The leader scans the heartbeats ten times a second, and counts only
time in which it could itself reach a quorum. So a stall of the whole registry expires nothing either, and a dead node is
noticed within 0.1 s of its time, not 0.5 s. The cost is 1.2 writes a second for each node, and that the registry must be our own build of etcd.

## Copies of transactions

Hedging means that any transaction may run twice, or late. A compare-and-swap on the record is not always enough:

- Two deliveries of different ids write equal records, so a caller could not tell whose had won. Each record carries a hash of the step that wrote it.
- A late copy of a create, after a delete, would bring a uid back at fence 0, and its packs' names with it. A delete
  writes one of 1,024 shared tombstones, and a create is conditional on its own. Creates never contend with each other.
- A refused deletion of a template could succeed later. The refusal rewrites the template, which disarms the copy.

One test loses the first answer to every transaction, and then replays them all after each call. It found that
`PutStore` never recognised its own write, and so looped for ever.

## One index

The collector must find an actor by its uid, and deleting a template must find its users. A counter on the template would
make creates contend, and two indexes would mean three keys for each actor. So an actor's uid ends with six bytes of its
template's, and one index, sorted by those, serves both. The same bytes tell the scrubber whether a pack is this registry's.

## Batches and size

Four writes and four reads may be in flight. Whatever waits for them goes as one transaction, of up to 64 branches, so an idle client adds no delay.

Three members on one very busy machine (a load of 110 on 32 cores), one client, two runs each. Compare only within the table.

| 256 callers at once | deliveries/s | p99, ms | confirms/s | p99, ms |
|---|---|---|---|---|
| a transaction each | 4,572 and 4,926 | 271 and 179 | 6,104 and 4,868 | 108 and 206 |
| **batched** | 15,897 and 25,070 | 54 and 19 | 18,633 and 24,676 | 55 and 69 |

With four callers nothing is batched, and the difference was noise.

On the same machine, 2,000,000 actors were created at 7,125 a second, and took 396 MiB on disk and about 1.7 GB of RAM in each member.
Deliveries then ran at 15,756 a second, a page of 100 actors took 2.4 ms, an empty member caught up in 18 s, and
an election and a backup together took 9 s. `go test ./internal/registry/member -run Many -v -actors 2000000` repeats this.

A range with a limit counts every key in it, under the lock that writers need. We list through etcd's streaming range instead, and hang up.

## A full disk

etcd ends its process when a write fails, and a registry of one is in the node's process. It needs new space in four places,
and we allocate ahead for three: the database, the next two segments of the log, and 2 MiB past the end of each segment.
We had missed the last, until the test died there: etcd starts a new segment only after it has overrun the old one.
The fourth is a snapshot's small file, so we ask for snapshots ourselves, when there is room. With a hog taking every
freed block, 6,333 and 8,667 writes of 2 KiB succeeded before the member paused, and it came back by itself.

A registry of one serves 50 to 170 ms after it is started.

## A lease that never ended

The leader's look at the heartbeats first had one second to finish, and one that failed counted for nothing. With three test
suites sharing one disk, syncs took one to five seconds and every look failed. Five fault scenarios then found a dead node's actors
unserved for 90 s or more, although the registry was slow and not down. A look now has 20 s, and still counts for at most half a second of silence.
