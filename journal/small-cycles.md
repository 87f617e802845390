# What the cluster spends around a small cycle

2027-01-10. Status: in use.

A small cycle from packs cost 536 ms of processor time on four nodes, and the target is 250. This entry follows the part that is not the guest's: the registry, the catalog, the collector, the scrubber, the store servers and Go's runtime.
It has no hot function. It is about 100 messages of 0.5 to 3 ms each, and the two cuts made here should remove about a sixth of those. No run has shown that.
The larger find came from 125 real servers: a node's heap had a third of its intended room for garbage, so Go's collector took 31% of the node's time.

    torpor bench saves --nodes 4 --workers 2 --per-worker 2 --rate 0.375 --tiers disk --duration 24s

## The floor

A cycle needs two writes to the registry, a pack in three copies, a later deletion of as many, and an append to the node's log. It also needs two segments of the catalog, if no other cycle shares them.
On this virtual machine a call to a store server costs about 0.7 ms at its two ends, and one to the registry about 2.5 ms in the node and three members. Those are the profile's totals over its counts.
That makes about 15 ms with shared segments, and 45 without. The idle cluster adds 0.23 of a core, which is 58 ms at four cycles a second.

## Where it goes

We woke 16 Python counters in turn from the store, four times a second, on four nodes and three cores, and paused each after its answer. The times are from `perf`, and the counts from a counter at each call.

| ms for each cycle | in all | of which the idle cluster |
|---|---|---|
| The sandboxes, with their launch | 48 | 1 |
| The nodes | 87 | 17 |
| The registry's members | 66 | 35 |
| The store servers | 39 | 4 |

Across the nodes and members, Go's scheduler and monitor thread take 27 of that, growing stacks 4, and the garbage collector 5.

| calls for each cycle | to store servers | to the registry | what became of them |
|---|---|---|---|
| The catalog's looks for a successor, and for its previous segment | 20 | | They stay. The proofs against old disks rest on them. |
| Its segments, marks and claims | 7 | 7 | They stay, and are shared at higher rates. |
| Deletions of packs and of pruned segments | 15 | | They stay. |
| The scrub of objects | 10 | | **Changed.** |
| The review of changed volumes | 6 | | It stays. It goes by the clock, and not by the cycles. |
| The scrub of packs | 6 | 1 | It stays. |
| The collector's scans, and its check of the registry | 4 | 4 | **Changed.** |
| The cycle's own steps, reads and pack | 5 | 6 | |
| Pings, leases and polls | 4 | 5 | |

- **The collector rests.** A scan that deletes anything lists the catalog on every server, and often raises the mark. So after a few notes of ordinary commits, the next scan comes in 5 s, and not in one.
  It does not rest after a deletion or a crash, whose garbage goes in several steps, or with 64 notes or more. The cost is that a commit's garbage lives up to 4 s longer.
- **The scrub of objects backs off,** from 30 s to 10 minutes, until the node meets damage. It read every copy of every segment, though most are pruned within minutes.
  The scrub of packs does not back off. It is what deletes the packs that the collector has missed, and the check of the promises allows two minutes for that.

**We could not measure a gain from either.** Both were counted from the calls, and the back-off needs minutes. The command above gives a cycle's time beyond the idle cluster's, in one run each:

| program | ms for a cycle | the idle cluster, cores | together, at four cycles a second |
|---|---|---|---|
| Before the day's work | 217 | 0.32 | 297 |
| With lulls, and other work on wakes | 224, while the host took 2% | 0.23 | 282 |
| With these two cuts, and more work on wakes | 239, while the host took 3% | 0.35 | 327 |

The differences are within the noise, and **the target of 250 is missed.** The figure of 536 came from another driver on eight cores, with guests that were parked and then closed, so it is no baseline for these.

**One thread for each process lost.** With `GOMAXPROCS=1` the nodes took 69 ms and the members 53, against 80 to 89 and 58 to 67 in three other runs. That is a sixth, and no node can carry a storm on one thread. [An earlier trial](small-requests.md) found the same.

## The heap's room for garbage

At the full count, each node had 124 peers and a bound of about 2 GiB. In eleven nodes' profiles, marking took 25% of the node's time, assists 3% and sweeping 3%. One node's metrics said why:

| | MB |
|---|---|
| Go's limit, which was 1.25 times the live heap, 32 MiB and the stacks | 397 |
| the live heap, worked back from that | 276 |
| the size at which Go would next collect | 308 |
| the gaps between objects | 44 |
| the runtime's own records | 18 |
| allocated between two collections, as the mean of 1,125 | 38 |

The rule meant to leave 102 MB for garbage. But Go counts the gaps and its records against the limit, so 32 were left. The limit now has them added.
By that arithmetic such a node collects a third as often, which gives back about a fifth of its time. It holds about 60 MB more, which comes out of the guests' part. **That has not been measured at the full count.**

In `TestAHeapWithGapsKeepsItsRoomForGarbage`, a heap of 285 MiB with a gap for every four objects is collected after 90 MiB more, and was after 7.

The first form added the overhead on every node. `TestNodeKeepsItsBounds` then found 548 MiB in the processes of a node of 512, in one run on crowded cores.
So a node now adds at most a twelfth of its bound beyond the first GiB. A smaller node is as it was, and can still collect too often.

We had first guessed that the marking at idle priority was the fault, since it takes cores from guests. It only does the same work sooner.
More room would gain little: five times the old room saves 25 points of the 31, three times saves 21, and the difference is another 60 MB of the guests' RAM.

## What stands in the way

The idle cluster, which [is raft's heartbeats and the leases](small-requests.md#why-an-idle-cluster-is-not-cheaper), and the catalog's 27 calls for a cycle that shares no segment. Both shrink as the rate grows.
At the full count, what is left of a node's time is the reading of pages (12%), Go's scheduler (10%), saves (5%), the measuring of guests (3%) and the scrubber (3%).
