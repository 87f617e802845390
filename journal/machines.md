# Four, sixteen and fifty machines

2027-01-04. Status: a record of measurements. The placement by speed that it proposes is not built.

We wanted to know whether throughput grows with the number of real machines, with 2,000,000 actors registered.
We ran the benchmark `packed` on clusters of 4, 16 and 50 machines, and then a storm of cold wakes during the loss of a machine.
Growth from 4 machines was 71% at 16 and 74% at 50, which misses the target of 85%. No answer was wrong.

    torpor actor create idle0 --count 250000 --template idle     # eight of these
    torpor bench packed --climb 0.3,0.4,0.5,0.6,0.7,0.85,1 --step 50s

No script in the repository sets the machines up. [docs/deploy.md](../docs/deploy.md) says how to start such a cluster, and
[docs/benchmarks.md](../docs/benchmarks.md) how to point the benchmark at it.

## The target

With 2,000,000 actors registered, the wakes a second that `packed` serves at a p99 under 500 ms should grow at least 85% as fast as the
number of machines. **From 4 machines we miss that, with 71% at 16 and 74% at 50.** From 16 to 50 it is 105%. No resource saturates. In the
larger clusters the p99 simply reaches 500 ms at a lower load for each machine.

All figures here are **real**: real machines, sandboxes, store and registry. Every answer was checked, then every byte of every actor, and
none was wrong.

## How we measured

Each machine is a virtual one of 4 AMD cores and 16 GiB, with a store server and a node of 4 workers, `--node-memory 900MiB` and
`--node-cache 2GiB`. Each cluster has three more of 2 cores for the registry, and one for the client. Traffic goes through tunnels, with no
delay or cap added. The hosts are shared and were busy: the same request's time in the guest differed up to threefold between machines. Much
of the store fits in their page caches.

Five clusters ran the commands above at the same time, once, on commit ace95ba. Three of them had 4 machines, because the result of so few
machines depends much on which hosts they get. The cluster of 50 ran `storm`, which takes the same steps and then adds the storm, so it also
stored 2,000 cold actors. A wake is a request that did not find its actor running.

## Growth

The six middle columns give the p99 in ms, over all requests, at each step of load. The last column gives the wakes a second for each
machine at which the p99 crosses 500 ms, between two steps.

| wakes a second for each machine | 0.9 | 1.3 | 1.8 | 2.3 | 2.7 | 3.4 | wakes/s at the best step under 500 | for each machine, where the line crosses 500 |
|---|---|---|---|---|---|---|---|---|
| 4 machines, first cluster | 264 | 319 | 330 | 402 | 528 | 571 | 9.4 | 2.63 |
| 4 machines, second cluster | 289 | 433 | 443 | 476 | 602 | 747 | 9.1 | 2.34 |
| 4 machines, third cluster | 358 | 331 | 422 | 403 | 457 | 584 | 10.7 | 2.90 |
| 4 machines, the three clusters pooled | 310 | 386 | 418 | 444 | 556 | 644 | 9.1 | 2.46 |
| 16 machines | 296 | 362 | 519 | 593 | | | 21.6 | 1.74: **71%** |
| 50 machines | 342 | 410 | 499 | 565 | 604 | | 91.0 | 1.83: **74%** |

If we count only whole steps, growth against the three pooled clusters is 59% at 16 machines and 80% at 50. The curves are shallow, so 80 ms
of p99 is worth a quarter of the rate. The load that Torpor is designed for is 0.4 requests a second for each worker, which is the second
step. At that load every size meets the target of 500 ms. The 50 machines served all of 133 wakes a second, on a third of their cores.

As far as these runs can say, the larger clusters reach 500 ms sooner for three reasons:

- **Slow machines get a full share.** At 50 machines and 2.2 wakes a second each, the slowest fifth of the machines had 20% of the requests,
  and 75 of the 127 that took 500 ms. At 16 machines the slowest fifth had 21 of the 38 such requests. One step earlier, the hosts stole up
  to a third of a core from a machine of the large clusters, and at most a twentieth in the small ones, which were lucky. Placement passes
  over a node only when its workers are busy, and a slow node's are mostly free. **This is the first thing to build:** let answers say how
  long a node's wakes take, and send cold wakes to the quicker nodes of the group.
- **Round trips cost more.** At 1.8 wakes a second, the time outside restore and the guest was 41 to 52 ms with 4 machines, 59 with 16 and
  64 with 50. With 4, a quarter of requests enter at the node that runs them, and the registry is nearly idle.
- **The store servers of the 16 machines were vacuuming** in the step that missed by 19 ms. They vacuumed 563 volumes in that step, and none
  in the next step, which missed too.

We had suspected other things. Under 4% of wakes were outside the actor's group, which is the three machines that hold its packs. Groups
were even: at the highest step, machines served 117 to 172 requests each. The client used 0.2 of a core under load, and is the limit only
when it checks the bytes afterwards. [store-at-size](store-at-size.md) deals with the load of reading the template.

## Each role

These figures were taken at 1.8 wakes a second for each machine. CPU is in cores, and is the mean over machines. Memory is MiB of private
pages, and the mean of each machine's peak. A separate process read them from `/proc` every 5 s, so they are from outside Torpor but inside
the machine.

| role | CPU at 4 machines | CPU at 16 | CPU at 50 | memory at 4 machines | memory at 16 | memory at 50 |
|---|---|---|---|---|---|---|
| node | 0.28 to 0.34 | 0.34 | 0.38 | 207 | 208 | 224 |
| a node's sandboxes and volume server | 0.19 to 0.24 | 0.22 | 0.23 | | | |
| store server | 0.08 to 0.10 | 0.21, vacuuming | 0.10 | 232 to 257 | 294 | 324 |
| a node's whole machine, with kernel and tunnel | 0.69 to 0.85 | 0.96 | 0.92 | 1,342 to 1,395 | 1,418 | 1,480 |
| a registry member | 0.17 to 0.20 | 0.33 | 0.58 | 1,353 to 2,048 | 1,375 | 1,474 |
| the client | 0.01 | 0.05 | 0.13 | 13 | 31 | 89 |

Each machine sent 10 to 11 MB/s at every size. A member maps 400 MiB of its database besides, and used 0.61 cores at 133 wakes a second.
A store server reached 1.7 GiB after the actors were filled.

The hosts' own meters gave us only a median, over 144 machines of which 78 were these and 20 their registries and clients: 30% of the cores
and 65% of the memory, page cache included. `/proc` said 23% of the cores at about that time. So we have no figure for each role from
outside the machines.

## The storm, and a lost machine

On the 50 machines, at 0.4 requests a worker, 2,000 cold actors woke between 30 s and 90 s. At 52 s one machine was destroyed, disk and all.
Clients did not use its router. The bystanders are the actors that were already active. Times are in ms.

| actors | requests | p50 | p99 | worst |
|---|---|---|---|---|
| bystanders | 9,669 | 153 | 501 | 5,089 |
| the storm | 2,000 | 252 | 595 | 761 |

All were served, none was refused, and the storm's last answer came at 90.3 s. Six requests waited more than 1.5 s, all just after the loss.
Seven actors were rolled back, and said so. The bystanders' p99 **misses** 500 ms narrowly overall. It misses by more in the first ten
seconds of the storm (657 ms), of the loss (717 ms) and of the repair (619 ms). Repair began at about 85 s, and its traffic was over by
130 s.

## Earlier runs

| commit | machines | p99 in ms at 1.3 to 1.6 wakes a second each | p99 at 2.2 | storm and loss |
|---|---|---|---|---|
| 99dc370 | 4 | 486 | 738 | bystanders 950, with no loss |
| ff2b0de | 16 | 593 | | |
| 5318d82 | 47 | 497 | 553 | bystanders 618. Four requests were in the lost machine's guests, and got `interrupted` |

These ran at different times on different hosts, so they say nothing of growth. The run of 47 machines showed repair reading two copies of
everything for nothing; in the final run, traffic did not rise after the loss until repair began.

The runs of 4 and 16 machines had no untimed load before each step, and their slow requests bunched in each step's first ten seconds, when
its busy actors were all cold. That would have made short steps look worse than long ones, so each step now follows ten seconds that are not
timed. The benchmark also filled only as many actors at once as the client had cores. It now fills 7,400 actors in two minutes.

Registering 2,000,000 actors took 83 to 137 s, from eight callers. Meanwhile some of a member's reads waited 1.2 s, and in the run of 47
machines, 20 s.
