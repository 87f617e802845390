# An outage must not make work

2027-01-10. Status: in use.

While all store servers were frozen, each node opened five connections a second to every one of them, and the catalog got a new writer every 3 s.
A server that hangs now gets only pings, and a living writer stays while nobody reaches the store. The fleet that showed this had faults of its own, which are mended.

    make fleet FLEET='nodes=10 actors=2000000 nodes=1000 rest=10s load=600,80s,store load=600,80s,dark'

## The problem

[KB-26](bugs/KB-26.md). A study with counters in every part found this chain, in a freeze of 20 s:

1. Each ping needs a new connection, and a failing save tries every server again and again. A node opened 45 connections a second with 9 servers, and 184 with 36.
2. Routers made 870 to 1,240 attempts a second, nearly each with a read of the registry.
3. Nodes replaced a writer that was not at fault. Each new one had to check the store and catch up, which took 3 to 11 s with no core to spare. So it was replaced in turn.
4. Answers wait for the catalog, so more requests waited.

The loop closes only if the writer shares its processors with all the routers. That was the rig's doing, though a saturated machine can do it too.

## The prototypes

Each had four cores, and each cell has every run. *Crowded* is 40 nodes at 40 wakes a second. *Slice* is 16 nodes at 10, with the heartbeats and pauses of 1,000.

| scene | change | slowest request, s | takeovers |
|---|---|---|---|
| crowded | none | 87, 90 | 10, 10 |
| crowded | priority for the writer, the members and the servers | 58 | 6 |
| crowded | fewer connections, a writer that stays, and parked requests | 41, 61 | 5, 2 |
| crowded | all of those | 40, 39 | 0, 0 |
| slice | none | 23.5, 22.8 | 7, 7 |
| slice | fewer connections, a writer that stays, and parked requests | 21.2 | 0 |

By itself, the first change took 184 connections a second to 17, and the second ended the takeovers. To park a request at one node showed no gain, and is left out.
We had guessed that the writer's catching up on 1,000 nodes' heartbeats was the cause. It read 23,741 revisions in 0.4 s.

## What was built, and how it differs

| part | the prototype | now | why |
|---|---|---|---|
| pings | Every silent server got one in 3 s. | The pause grows with the number of silent servers, by 100 ms each, up to 3 s. | One server that was cut off is found again as soon as before. |
| calls | A pack's put skipped servers that had been silent for 1 s, and tried 12 at most. | No call of any kind is made to a server that has hung for 3 s. It waits 300 ms for a ping's answer. | Reads and listings made connections too. A second's silence is common on a busy machine, and the thirteenth server may be the one with room. |
| takeover | A node had to reach the store for 3 s. | It waits those 3 s only if it has itself failed to reach the store. | A writer with a bad link of its own is replaced as soon as before. |

## The fleet

- **It collected no garbage.** A stand-in's checkpoint has no manifest, so each note of an actor with a fallback failed, and was tried again. The stand-in now lists its own packs.
- **Its shared processes starved.** The members, the store servers and the node that is the writer now have a niceness of -10, since they would have machines of their own. That favours the fleet's figures, so older ones cannot be compared with them.
- **Its `zone` struck only store servers.** `dark` freezes a third of the nodes and of the servers, and the registry's leader.
  A load also reports the requests whose router, last node and new node were all up. The fleet's client never leaves a frozen router, so the others can take the whole freeze.

## Figures

These are all the runs, on a machine of 32 cores that did nothing else, with nine store servers and seed 1. Each fault lasts 20 s. No answer was wrong, and every request was served.
A load *gives way* when its backlog grows too long, and then offers no more. The first four rows of 1,000 nodes are of one fleet, and the last four of another.

| nodes; actors | wakes a second | fault | p99, s | slowest, s | takeovers | cores idle | |
|---|---|---|---|---|---|---|---|
| 150; 100,000 | 40 | store | 21.0 | **22.7** | 0 | 23 | It was 35 and 70 before, on a shared machine. |
| 1,000; 2,000,000 | 0 | none | | | 0 | 16 | The nodes take 7.8 cores, the registry 5.8 and the store 1.6. |
| 1,000; 2,000,000 | 600 | none | 9.3 | 13.8 | 1 | 3.3 | It gave way at 11 s, as [it did before](fleet-collapse.md). |
| 1,000; 2,000,000 | 600 | store | 10.7 | 38.4 | 1 | 2.5 | It gave way before the fault began. |
| 1,000; 2,000,000 | 600 | dark | 9.8 | 21.7 | 3 | 6.2 | It gave way before the fault began. |
| 1,000; 2,000,000 | 150 | none | 0.07 | 0.16 | 0 | 11.7 | |
| 1,000; 2,000,000 | 150 | dark | **31.2** | 66.3 | 5 | 2.8 | The untouched requests had the same p99. 484 leases ran out, and 333 nodes were frozen. |
| 1,000; 2,000,000 | 150 | store | 51.2 | **85.0** | 0 | 1.1 | The catalog was at most 21.6 s behind. It gave way at 33 s. |
| 1,000; 2,000,000 | 600 | none | 8.2 | 12.7 | 0 | 0.9 | It gave way at 11 s. |

**Both targets are missed at 1,000 nodes.** They were 23 s for the slowest request after a freeze of the store, and a p99 of 2 s for other actors with a zone dark.
The catalog is no longer the cause: it was back within 2 s of the thaw. But the machine was full, and the nodes, at a niceness of 19, got what was left.
We did not profile those runs, and did not run the old code beside them. So we cannot say how much is the search of the waiting requests, and how much the greater priority of the shared processes, or each node's [watch on its reach](partial-cuts.md).
The freeze also came straight after `dark`, in the same fleet.

## A question for more machines

Does a cluster of 1,000 nodes meet both targets when it has processors to spare, or does the routers' search keep it behind on any machine?
At rest it takes 16 cores, and 600 wakes a second take over 32. Our guess is that 96 cores would answer it: 72 for the nodes, and machines of their own for the members and the store.
The fleet runs on one machine only, so it must first learn to span several. A profile of the nodes during the freeze, at 150 wakes a second, should come before that.
