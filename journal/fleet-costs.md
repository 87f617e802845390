# What 1,000 nodes cost at rest, and after an outage

2027-01-08. Status: in use. The fleet's target for the p99 is missed, and its recovery at 1,000 nodes is not shown.

[With the node's log](fleet-collapse.md#with-the-nodes-log), 1,000 nodes did not recover from a freeze of the store, and filled their machine at 300 wakes a second.
Each node retried at its own fixed pace, so the cluster's retries grew with its size, and the dearest of them read the registry's whole history.
Retries now keep to a rate for the whole cluster, and one node at a time makes that dearest one. A large cluster therefore takes some seconds longer to notice that a server is back.

    make fleet FLEET="-seed 1 nodes=10 actors=2000000 rest=20s nodes=1000 load=200,5s load=60,80s,store load=300,32s,rack"

## What grew with the cluster

The rates here are by the code, at 1,000 nodes. The changes were timed only together. A cluster of up to eight nodes has none of the first five.

| what | before | now | the price |
|---|---|---|---|
| Pings of one silent store server, each on a new connection | 4,000 a second | 250, once the silence has lasted 4 s | A server that has restarted is noticed up to 4 s later. |
| Tries at a new log, each of up to a dozen handshakes | 400 to 1,000 a second | 100 | A node uses the registry for up to 19 s longer. |
| Changes of log after a keeper's death | All at once | Spread over 9 s, unless the log fails | Such a log has three keepers for that long. |
| Tries at an interim segment, each with a listing and a watch from the mark | Up to 1,000 at a time | One | With two servers left, a change may be `unconfirmed` at first. |
| Reads by nodes that are not close standbys | 1,000 a second | 200 | If all eight close standbys fail, a takeover is up to 5 s later. |
| An idle node's timers | About 45 wake-ups a second | About 10, and 8 for the pulses that it gets | None. |

Two needless snapshots are gone too. Each stops the mark for 28 s or more.

- A new writer counts the actors, to choose between catching up and a snapshot. If a busy registry did not answer in time, it chose the snapshot. We found that by reading.
- A writer that had been replaced could still raise the mark, and the registry then compacted the history that its successor was about to read. A starved fleet of 100 logged that error twice.

## Wrong guesses

- **That the pings were the cause.** With all of the table but the turns at interim segments (d485a83e), the mark still stood for 62 s after a freeze of 20 s, until our time limit.
  It also stood for 71 s after the loss of a zone and 50 nodes, at 300 wakes a second. The registry took 8 to 9.5 cores, and logged slow writes. That pointed at the watches.
- **That 100 nodes on a shared machine would show it.** At a load of 250 the mark stood for over 50 s both with the turns and without, and the store got under one core. Those runs say nothing.

## Where the 32 cores go

This is d485a83e at 600 wakes a second, by `perf` over 8 s, on a virtual machine to itself.

| who | cores | of which |
|---|---|---|
| 1,000 nodes | 17.6 | Go's monitor thread and scheduler 3.6, TLS handshakes 1.9, the actors' loops 1.0, gob 0.9, Go's collector 0.9, the registry's client 1.9, growing stacks 0.6, pulses 0.6, asking servers for their room 0.4 |
| The registry | 8.8 | It takes 4.9 at 200 wakes a second, when nine tenths of its writes are heartbeats. |
| Nine store servers | 3.7 | |
| Idle | 1.7 | |

**Nearly all of that is the rig's.** A node takes under 2% of one core, a member three cores and a store server 0.4, so on machines of their own none would be busy.
On the same kind of machine, 40 nodes carried 1,400 wakes a second at a p99 of 736 ms, and 155 nodes carried 600 at 158 ms.
The rig was also built without [the runtime's patch](../third_party/go/README.md), and the monitor thread then took 39% of an idle node's time. It has that patch now.

What is Torpor's own is a handshake and gob's types for nearly every request, since [a router keeps 32 connections](router-cache.md) at that size, and six heartbeats in each lease.

## Why a held actor can wait for an election

`torpor bench requests` once had a p99 of 777 ms when the registry's leader was killed. By reading, the cause is the commit. It runs on the actor's own goroutine,
so an actor whose commit falls into an election delivers nothing until that ends. The benchmark wakes its actors together, so their commits come together every 10 s, and an election meets many or none.
To mend it, delivers must go on during a commit, and so name a head that may be about to change. That needs `log_record.pml` changed first, and is not built.
