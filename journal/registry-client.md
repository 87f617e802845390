# Talking to etcd

2027-01-04. Status: in use. [fleet](fleet.md) has since changed how calls are repeated, and [catalog](catalog.md) has replaced backups.

etcd's own client stalls behind a frozen member, and a frozen leader that thaws can revoke every lease.
So we wrote a small client that tries the other members, and a node's lease is a heartbeat key that only a compare-and-swap can end.
A frozen follower now delays a call by 159 ms at most, and a lost leader by 1,168 ms. The registry must be our own build of etcd.

    go test ./internal/registry/server -run 'LosingOneMember|AllMembersStall|FullDisk' -v
    go test ./internal/registry/server -run Many -v -actors 2000000

## The problem

Every request costs a write and a read in the registry, and a node that loses its lease may lose its actors' unsaved
work. [Our early experiments](early-experiments.md) showed that etcd is fast enough: with 3 members and 2,000,000 records, 21,000
compare-and-swaps a second, or 45,000 in batches of 16. They also showed that its client is not made for a member that freezes:

- it keeps sending a third of its calls to the frozen member;
- its `KeepAlive` lost up to 1,000 of 1,000 leases behind a frozen leader;
- once, a former leader that had been frozen got out-of-date revocations of leases committed after it thawed.

## Avoiding a member that does not answer

We use etcd's gRPC stubs, with one connection to each member. A call starts at the member that last answered, and every 150 ms tries the
next, without giving up on the earlier ones. The call must come back to members that it has tried, because a follower forwards a write to
the frozen leader, where it is lost. Elections begin after 0.7 s, not etcd's 1 s. With a thousand clients, those repeated calls overloaded
the registry. [The fleet](fleet.md) changed this rule, and also the watch's probe and the reads that are described below.

These are the slowest write and read of six busy clients, in two runs on a busy machine:

| fault | ms |
|---|---|
| frozen or cut-off follower | 154 to 159 |
| frozen, killed or cut-off leader | 831 to 1,168 |

A watch on a frozen member simply hears nothing. So the client makes a linearizable read on that member twice a second, and moves the watch
if that fails.

## Leases: our wrong guess

We first kept etcd's leases, with a keepalive of our own, and took the stale revocation for a rare event that we need only
survive. The first run of our test froze the leader for 8 s. **When it thawed, all six nodes lost their leases.**
etcd does ask whether it still leads before it revokes, but skips the question if its raft loop has ticked lately, and
on thawing that loop ticks at once. The revocations are unconditional, and the new leader obeys them.

| option | verdict |
|---|---|
| survive it | We do survive it. But after every frozen leader, nodes would race to keep each unsaved actor, and routers to take it away |
| stop followers from forwarding proposals | raft has the setting, etcd does not expose it, and it would stop ordinary writes too |
| patch etcd | one more fork to carry |
| **a heartbeat key, ended by compare-and-swap** | Chosen. An out-of-date decision to end a lease fails the comparison. It is 90 lines |

A node rewrites its heartbeat six times in the length of a lease. The leader scans the heartbeats ten times a second, and counts only time
in which it could itself reach a quorum. So a stall of the whole registry expires nothing either, and a dead node is noticed within 0.1 s of
its time, not 0.5 s. The cost is 1.2 writes a second for each node, and that the registry must be our own build of etcd.

## Copies of transactions

Because the client repeats a slow call on other members, any transaction may run twice, or late. A compare-and-swap on the record is not
always enough:

- Two deliveries of different ids write equal records, so a caller could not tell whose had won. Each record carries a hash of the step that
  wrote it.
- A late copy of a create, after a delete, would bring an actor's uid back at fence 0, so that the names of its packs would be used again. A
  delete writes one of 1,024 shared tombstones, and a create succeeds only if the tombstone for its actor is unchanged. Creates never
  contend with each other.
- A late copy of a template's deletion could succeed after the deletion had been refused. So the refusal rewrites the template, which makes
  the copy's comparison fail.

One test loses the first answer to every transaction, and then replays them all after each call. It found that
`PutStore` never recognised its own write, and so looped for ever.

## One index

The collector must find an actor by its uid, and deleting a template must find its users. A counter on the template would make creates
contend, and two indexes would mean three keys for each actor. So an actor's uid ends with six bytes of its template's uid, and one index,
sorted by those, serves both. The same bytes tell the scrubber whether a pack is this registry's.

## Batches and size

Four writes and four reads may be in flight. Whatever waits for them goes as one transaction, of up to 64 branches, so an idle client adds
no delay.

We ran three members and one client on one very busy machine (a load of 110 on 32 cores), twice for each row. A delivery is a write, and a
confirm is a read. Compare only within the table.

| 256 callers at once | deliveries/s | p99, ms | confirms/s | p99, ms |
|---|---|---|---|---|
| a transaction each | 4,572 and 4,926 | 271 and 179 | 6,104 and 4,868 | 108 and 206 |
| **batched** | 15,897 and 25,070 | 54 and 19 | 18,633 and 24,676 | 55 and 69 |

With four callers nothing is batched, and the difference was noise.

On the same machine, 2,000,000 actors were created at 7,125 a second, and took 396 MiB on disk and about 1.7 GB of RAM in each member.
Deliveries then ran at 15,756 a second, a page of 100 actors took 2.4 ms, an empty member caught up in 18 s, and
an election and a backup together took 9 s. `go test ./internal/registry/server -run Many -v -actors 2000000` repeats this.

A range with a limit counts every key in it, under the lock that writers need. We list through etcd's streaming range instead, and close the
stream when we have enough.

## A full disk

etcd ends its process when a write fails, and a registry of one member runs inside the node's process. etcd needs new space in four places,
and we allocate ahead for three: the database, the next two segments of the log, and 2 MiB past the end of each segment.
We had missed those 2 MiB, until etcd died there in the test. etcd starts a new segment only after it has overrun the old one.
The fourth place is a snapshot's small file, so we ask for snapshots ourselves, when there is room. With another program taking every
freed block, 6,333 and 8,667 writes of 2 KiB succeeded before the member paused, and it came back by itself.

A registry of one member serves 50 to 170 ms after it is started.

## A lease that never ended

At first the leader's scan of the heartbeats had one second to finish, and a scan that failed counted for nothing. With three test suites
sharing one disk, syncs took one to five seconds and every scan failed. Five fault scenarios then found a dead node's actors unserved for
90 s or more, although the registry was slow and not down. A scan now has 20 s, and still counts as at most half a second of a node's
silence.
