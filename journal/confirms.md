# Confirming streams without swamping the registry

2027-01-05. Status: in use. It misses its target for wakes.

Each chunk of a stream was confirmed by a read of the registry. With 10,000 streams, the p99 of a wake's calls to the registry rose from 33 ms to 873.
Now a node confirms all its streams together, in *rounds*, and the registry says how long to pause between them. That p99 is then about 110 ms, where the target is 40.
Every chunk is still covered by a read that began after it was made. Uploads through the gate are pipelined, and rose from about 32 MB/s to about 200.

    make fleet FLEET="nodes=1 actors=50000 bare load=600,3s load=600,12s streams=10000,25ms rest=2s load=600,12s"
    go run ./journal/confirms bin/torpor
    git apply journal/confirms/designs.patch    # the other designs, chosen by the variables in the table below

## The problem

Promise 3 says that nothing of a fenced incarnation gets out. So a node takes some output, reads the registry, and only then passes the output on.
A coding agent streams 40 words a second, and 10,000 of them would need 400,000 confirms a second. The registry makes about 4,500 calls a second for 600 wakes.

Two shortcuts are ruled out. A node cannot trust its lease for the lease's length, because the lease of a process that seems dead is ended early, and safety never rests on a clock.
Nor is a live lease enough: a DELETE fences one actor while its node's lease lives.

## The design

Rounds separate *when to ask* from *what the answer means*. A stream waits for `Registry.NextRound`. Then it does what it always did: it takes its bytes, calls `Confirm`, and sends them.
`Confirm` has not changed. It reads the actor's own record and the lease, in a transaction that also checks the registry's identity.
So a DELETE, a reboot and a rebuilt registry need no new case, and a mistake in the pacing can only make a stream late.

- **The streams of a node share one read.** When a round begins, the node's batcher holds its next read until each stream has joined it, for at most 10 ms.
- **The member sets the pace.** It books 0.6 ms for each round, and 0.01 ms for each stream in it. Its answer says how far ahead it is booked, less 10 ms, and the node pauses for that long.
  So the pause follows the real load. It is zero for a few streams, and grows to at most 1 s. No node needs to know the size of the cluster.
- **Wakes, first answers and ends wait for no round.** Nor does a full buffer, or the handshake of an outbound connection. [registry.md](../docs/protocol.md#streams) has the list.

## The designs that we measured

These runs have only the registry's part: three members, and 1,000 clients in one process that make the calls of 600 wakes a second, and of 10,000 streams of 40 events a second.
The machine had 32 cores and ran nothing else. Each figure is one run of 12 s. With no streams, the registry took 4,500 calls a second and 5.2 cores.

| design | variable | wakes' p99 without streams, ms | with streams | registry: calls/s | cores | an event's delay, p50 and p99, ms |
|---|---|---|---|---|---|---|
| each chunk at once, as before | `FIXED_PAUSE=0s` | 33 | 873 | 32,860 | 13.4 | 249, 539 |
| one read for all of a node's streams, every 25 ms | `FIXED_PAUSE=25ms` | 120 | 419 | 26,069 | 12.5 | 120, 300 |
| rounds, booked at 0.3 ms | `PER_ROUND=300us` | 25 | 126 | 13,167 | 10.1 | 102, 283 |
| **rounds, booked at 0.6 ms (in use)** | | 33; 32 | 117; 105 | 9,221; 9,238 | 8.3; 8.3 | 220, 568; 135, 356 |
| rounds, booked at 1.2 ms | `PER_ROUND=1200us` | 29 | 82 | 6,855 | 7.1 | 271, 780 |
| rounds at 0.6 ms, held for a tick of 10 ms so that they share a ReadIndex | `TICK=10ms` | 33; 35 | 97; 92 | 9,174; 9,252 | 8.5; 8.3 | 129, 388; 182, 422 |
| a lean check, every 25 ms | `LEAN_PAUSE=25ms` | 36 | 53 | 4,498, and about 35,000 checks | 7.2 | 30, 71 |
| a lean check, every 200 ms | `LEAN_PAUSE=200ms` | 32 | 52 | 4,462, and about 5,000 checks | 5.6 | 111, 217 |

- **Sharing a read within a node is not enough.** A node has only ten streams, and the cost is in the number of nodes.
- **Sharing a ReadIndex saved no CPU time.** etcd already shares one among concurrent reads. A round costs about 0.65 ms of CPU time, which goes on gRPC, on looking up 21 keys, and on collecting garbage.
- **The lean check won on every figure, and is not in use.** It is a service of our own on each member. A node keeps one gRPC stream open, and asks about one key. Every 5 ms, one ReadIndex covers all the checks that have come.
  A check costs about 0.06 ms, a tenth of a round. But the prototype is not safe or whole, so its figures are the best that such a design could do.
  It reads only the lease, so every DELETE would have to write a key of the holder's, or the check would have to read each record.
  It does not check the registry's identity or its log, and it cannot go round a frozen member. It would be a second way to confirm, beside the one that our fault tests have tried.
  It is the next step if events must be less late. Rounds would still pace it.

**No design met the target,** which is a p99 within 1.2 times that with no streams. Rounds give 3.3 to 3.5 times, and the lean check 1.5 to 1.6. With rounds, the median did not move (10 and 15 ms without streams, 12 and 14 with).
Some of the tail may be the rig, since all 1,000 clients shared one garbage collector in these runs. The rig now collects seldom, but we have no run of that on a quiet machine.
In one run on our shared machine, at a load of 70, the p99 went from 300 ms to 1,108.

## The whole fleet cannot carry the streams

The target was meant for the fleet of 1,000 node processes, and **we could not measure it there.** With 600 wakes a second and no streams, that fleet already takes about 20 of the machine's 32 cores.

| design | what happened, in one run each |
|---|---|
| no streams | In two runs of 20 s the wakes' p99 was 38,648 and 1,645 ms, while the machine's host was short of processors. In four later runs of 8 s it was 59 to 84 ms. |
| 10,000 streams that say nothing | All opened. Under 600 wakes a second the fleet gave way after 11 s, and 312 streams broke off. The host was short of processors in this run too. |
| each chunk at once | After 138 s only about 3,000 streams had opened. The registry took 22,986 calls a second. |
| rounds at 0.3 ms, at 0.9 ms, and at 0.9 ms with a tick | After 139 s about 5,100 streams had opened, and every core was busy. The registry took 12,733, 7,393 and 7,171 calls a second. 8, 160 and 759 streams broke off, and in the last two runs leases ran out. |

The nodes took 19 cores in the last two rows. Each event wakes a cold process, and each chunk then wakes a router and the client. Real nodes do not share cores, so this needs more machines.
The silent streams showed a second load, which rounds do not bound: an actor with an open stream was saved every 10 s, which added 1,100 writes a second to the registry.

On our shared machine, 100 nodes carried 1,000 streams beside 60 wakes a second, twice, and no event was lost or out of order. The load was 70 to 136, so the times say little.
The wakes' p99 went from 120 to 12,818 ms in one run, in which the whole fleet got about 3 cores, and from 589 to 874 ms in the other.

## Uploads

A connection read at most 128 KiB, confirmed it, wrote it, and only then read again. Now a goroutine reads the guest's next bytes meanwhile, and one confirm covers up to 1 MiB.
Bytes are held in pooled blocks of 32 KiB, so a quiet connection holds one. Beyond its first 128 KiB, a chunk borrows from 16 MiB that all of a node's connections share.
If nothing is left to borrow, it goes on in chunks of 128 KiB. The blocks are on the heap, which the node measures and takes from the guests' part.

[`transfers.go`](confirms/transfers.go) has Python send 300 MB from a real sandbox, with 2 ms added to each call to the registry. Each cell has three runs, made in turn with the other version's.

| MB/s | upload, before | upload, after | download through a response, before | download, after |
|---|---|---|---|---|
| at a load of 37 to 56 | 28, 32, 38 | 108, 235, 208 | 185, 255, 238 | 195, 277, 274 |
| at a load of 160 | 21, 19, 26 | 73, 131, 109 | 127, 158, 167 | 105, 150, 156 |

The target is 150 MB/s. Two runs of the six met it. The limit is now processor time: with no delay at all, at a load near 85, uploads ran at 138 to 145 MB/s.
Downloads already had a buffer of 1 MiB that fills during a confirm, so they needed no change.

## How it is checked

[`gate.pml`](../test/model/gate.pml) models two streams that share reads, a member that is behind, actors that are fenced under a live lease, and a registry that is replaced. It has 85,932 states.
It breaks without any one of six guards: if a confirm is kept for later, if it joins a read that has begun, if bytes are taken after it, if it reads only the lease, if it has no ReadIndex, or if it ignores the identity.
Five [planted bugs](../test/planted) make a confirm cached or early in the real code, and tests catch them.

## Wrong guesses

- We expected the fleet to carry the streams once the registry could. It ran out of processors first.
- We expected nodes to stay with the first member, so that one budget would bound the cluster. They spread over all three, so the registry serves up to three times a member's rate.
- We first gathered a round's confirms only when pauses were over 20 ms. With 50 nodes the pause settled at 13 ms, and the registry took 11,000 calls a second, over four times what was booked.
- Our first test of a confirm that joins a read in flight could not fail, since the second confirm always got a sender of its own. A planted bug showed that.
