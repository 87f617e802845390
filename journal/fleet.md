# A thousand nodes on one machine

2027-01-04. Status: a record of measurements, taken before the catalog was built. The fixes are in use.

We aim at 1,000 nodes, 2,000,000 actors and 600 wakes a second, so we ran that many real nodes on one machine, with stand-ins for the guests.
The first run never got past 750 nodes. After the fixes below, the fleet served 604 wakes a second for ten minutes, with a p99 of 151 ms.
It did not reach 3,000 wakes a second. The registry's own limit is near 2,000.

    make fleet

**Every figure here is from stand-in guests.** The node processes, sockets, TLS, registry, leases, routing and collection are real, but there is no sandbox.
[ten-times](ten-times.md) looks at a larger size.

## The rig

`test/fleet` starts the product's own daemon with one part replaced. Its guest is a hash of the requests so far, and its checkpoint
is one small pack in a folder in RAM. So it says nothing of restores, of the checkpoint engine, or of the store's servers
([store-at-size](store-at-size.md)). Each node is held to one thread of Go code, and each registry member to eight. Members sync to a real disk.

1,000 nodes have 1,500 workers, and RAM for a fifth of the 40,000 active actors. The load is an open loop. Each request enters by a random
router, which is the worst case for connections, and keeps its worker for 0.5 s on average (less at higher rates, so that workers
do not run out first). Popularity is uneven, one request in twenty is for a new actor, and one in a hundred is sent twice.
A model of each actor judges each answer: its state, seq, epoch and rollbacks. Times run from when a request was due, less its sleep.

## Results

We made one run of each, on a machine of 32 cores that ran nothing else. No answer was wrong, and no request went unserved.

| 1,000 nodes, 2,000,000 actors | wakes/s | p50 | p99 | worst, ms | |
|---|---|---|---|---|---|
| **ten minutes with no fault** | 604 | 28 | **151** | 1,347 | There were 362,963 wakes, no refusal, and two compactions. By tier the p99 is 129 to 212. |
| the registry's leader is killed | 597 | 35 | 1,733 | 2,814 | No lease ran out. The killed member served again 105 s after its restart. |
| 50 nodes stall for 20 s † | 599 | 59 | 2,314 | 23,206 | A request that is inside a stalled router waits for it. |
| 50 nodes are killed † | 602 | 47 | 537 | 5,706 | |
| before our changes, 20 s, 100,000 actors | 593 | 177 | 20,382 | 28,113 | 84 leases ran out. |

† In this run the machine's cores waited 460 s for their host, against 36 s in the first run, which was twice as long. Each fault
rolled back some 35 actors, and every rollback was reported.

In the ten minutes, a node took 15 MiB, 10 sockets and 1.1% of a core. The registry took 5,334 calls a second and 9 cores, and each member took 2.3 GiB.
1,000 nodes start in 6 to 12 s, and 2,000,000 actors register in 73 to 91 s. `GET /v1/nodes` takes 1.3 s of a router's one thread.

### We did not reach 3,000

| p99, ms, at wakes/s | 700 | 900 | 1,100 | 1,400 to 1,500 | 1,700 to 1,800 | 2,200 | 2,600 | 3,000 |
|---|---|---|---|---|---|---|---|---|
| the fleet, in the run marked † | | 9,914 | | | | | | |
| the fleet, on our shared machine | 78 | 222 | 402 | 452 | 8,921 | | | |
| the fleet, on our shared machine when it was busier, with 100,000 actors | | 489 | 7,373 | | | | | |
| the registry alone, in the run marked † | | | | 743 | | | | |
| the registry alone, on our shared machine | | | | 69 | 137 | 548 | | |
| the registry alone, on our shared machine, with clients spread over the members | | | | | 247 | 636 | 1,168 | 3,807 |

Each step lasted 15 or 20 s. **The fleet gives way between 900 and 1,700 wakes a second,** and what runs out is the one machine's CPU time. A wake costs its nodes about 12 ms
of that, as each process is cold when its turn comes. Real nodes do not share cores. So we also ran only the registry's part, from 1,000 clients in one
process (`bare`). **The registry's own limit is near 2,000 wakes a second, or 8,000 writes,** and was under 1,500 in the worst run.
Beyond it answers were late, but no lease ran out.

### At rest

Each cell has two figures: one with 1,000 actors, and one with 2,000,000 (from the run marked †). Traffic is all that the fleet sent, the members' too, divided by the nodes.

| nodes | a node: MiB | a node: sockets | a node: kB/s | a node: % of a core | registry: calls/s | registry: writes/s | registry: cores, of all three members | MiB a member |
|---|---|---|---|---|---|---|---|---|
| 10 | 6.5, 9.1 | 6.1, 6.8 | 8.3, 9.0 | 0.20, 0.25 | 24, 24 | 12, 12 | 0.25, 0.31 | 32, 1,766 |
| 100 | 6.5, 6.8 | 6.0, 6.1 | 3.6, 4.1 | 0.20, 0.23 | 228, 227 | 120, 120 | 0.76, 0.99 | 46, 1,766 |
| 300 | 7.3, 7.5 | 6.0, 6.0 | 2.8, 3.2 | 0.15, 0.18 | 487, 485 | 361, 360 | 1.5, 2.3 | 84, 1,766 |
| 1,000 | 9.7, 10.1 | 6.0, 6.0 | 2.3, 2.5 | 0.13, 0.15 | 1,386, 1,441 | 1,198, 1,195 | 3.4, 5.1 | 231, 1,778 |
| 1,000, before our changes, with 100,000 actors | 14.1 | 6.0 | 19.6 | 1.15 | 6,079 | 1,301 | 7.4 | 295 |

Nothing grows as the square of the number of nodes. A node keeps about 3 KiB for each other node. (In the row of ten nodes, four had just registered the actors.)
Calls and traffic do not grow with the sleeping actors. A member's memory does, by 900 bytes for each actor, and with 2,000,000 its CPU time was a quarter to a half higher.
Some of that is the slower host, which the nodes felt too. The rest is probably a deeper index and a larger heap to collect.

## What broke

Unless they say otherwise, these figures are from a busy shared machine of 32 cores. On that machine the first run never
got past 750 nodes. With no request at all, the registry was taking 15,000 calls a second.

**Repeated calls overloaded the registry.** A call was sent again every 150 ms until it was answered. So a registry that took a second got seven
copies of each call, and stayed slow. The copies were meant for writes that a follower had forwarded to a frozen leader. Now the member fails
those writes itself when it hears of a new leader, and a call goes to each member only once. The wait before a second member is tried follows the time that answers take,
and a node whose batch is late starts no further batch beside it. Going round a lost leader takes as long as before, 0.8 to 1.2 s. Our first try only
stretched the wait, and the registry still collapsed, at 14,800 calls a second. Our second try could wait 4 s on the frozen member after an election, and a test now covers that.

**Starting the nodes cost the cube of their number.** Each node had two watches of the nodes, and each watch decoded the whole list at every change. Each also probed its member
twice a second, and fetched the whole list again if that was slow. Now there is one watch, it decodes what changed, and it shows changes at most
four times a second at this size. Any answer from the member counts as a probe, and the watch moves only if another member does better.

**Every read was a write.** We had suspected heartbeats, but the count of writes was that of all calls. etcd takes any nested
transaction for a write, and we nested every batch. So each lookup and each confirm was synced on three disks, in every cluster, from the first day.
Flat reads took 600 wakes a second from 3,834 writes a second to 2,641.

**Small costs were multiplied by a thousand.** gRPC followed nearly every message with a ping, to size its window, so we gave the window a fixed size. Every node's collector
looked for garbage once a second, and removed each note with a write of its own. All of them together now look 100 times a second, and remove 64 notes at once.
The scrubbers ask the registry about each pack, which with small packs could have come to thousands of reads a second. They now share
a pace of 256 packs. We worked out the scrubbers' cost and did not measure it, since the rig has no store servers.

**Connections piled up.** A router kept each connection to a node for a minute, with a ping a second. At 300 nodes a node had 35 sockets after 20 s, and rising, and hardly
one was used twice. Above 64 nodes a router now hangs up after 0.8 s, and resumes one TLS session with every node. So most wakes pay a
handshake. That is about a quarter of a stand-in node's CPU, and nothing beside a real restore. We thought of relays, with √N lasting
connections each, but they add a hop and a way to fail.

**A short timeout made overload worse.** If a node had not queued an attempt in 400 ms, the router gave it up for another, at the price of another handshake.
On a saturated 8-core VM, 250 nodes offered 450 wakes a second gave 16,125 answers of `unconfirmed` to 9,000 requests. Doubling the wait
within each request did not help, as every new request began at 400 ms. Each router now learns the wait, and the count of such answers fell to 89.
(The second run stopped offering after 13 s, so it is not quite a fair pair. The simulator still uses the fixed wait.)

**`GET /v1/nodes` and `drop`** must reach every node. They gave all of them one timeout together; now they ask 64 at a time, each with its own.

**etcd's compaction stalled everything, but only with 2,000,000 actors.** etcd visits all 4,000,000 keys, and takes the index's lock for each. It takes the lock again so
quickly that a write gets it only when Go's mutex has seen it starve for a millisecond. On an 8-core VM the p99 was then 5.6 to 10 s.

| option | |
|---|---|
| compact seldom | The stall grows with the garbage, and still comes. We do now wait for growth of a half, not a quarter, and queue no compaction behind another. |
| members take turns to compact | etcd compacts through its log. Calling its store directly can mark an entry as applied before it is. |
| **patch etcd** | The patch has 20 lines: a key with one revision takes only the read lock. `make build` applies it ([third_party/etcd](../third_party/etcd)). |

We ran [the experiment](fleet/compaction.go) on a quiet 8-core VM, three times on each version in turn:

| puts a second | before a compaction | in the compaction's slowest second |
|---|---|---|
| stock | 66,000 to 85,000 | 6,324, 5,484, 6,801 |
| patched | 70,000 to 93,000 | 34,887, 37,840, 37,123 |

The patch makes a compaction longer: the patched etcd was still at work after 14 s, where stock etcd took 5. And tests that embed a member run stock etcd.

**Registering** 2,000,000 actors took five minutes. Now `POST /v1/actors` puts 60 in a transaction, with no read for each.

## What did not help

Every node starts with the first member in its list, so that member does half of the registry's work. Spreading the nodes over the members took the busiest
member from 5.2 cores to 4.1, and the p99 at 2,200 wakes a second from 548 ms to 636. The limit is the one thread that applies
writes, which every member has. We left it as it was.
