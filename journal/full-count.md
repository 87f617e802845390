# The steps of the run at the full count

2027-01-08. Status: in use. [The run on 159 machines](#the-full-count) met its target for the p99, and missed that for growth.

The run with 2,000,000 actors and 600 wakes a second needs about 160 machines, and we expect one attempt. [The run on 50](machines.md) was set up by hand,
had one client, and judged no history. `torpor bench full-count` is now the whole run, as steps that every machine does for itself from one command line.
The price is that the machines agree only by a shared plan and their clocks, so the operator picks each load's time and fetches the records.

    sudo make test TESTS=./test/fullcount

[docs/benchmarks.md](../docs/benchmarks.md#full-count-real-counts-on-many-machines) has the commands. Options that have no figures below were judged by reasoning, and not built.

## What the machines allow

We assume little: an operator can copy files to all machines, run one short command on all of them for ten minutes, and fetch some tens of MiB.
No machine can run a command on another. Each has at most 8 cores and a disk of 32 GiB.

| how the steps are driven | verdict |
|---|---|
| a driver that logs in to the machines, or an agent on each | It needs a channel that we may not have, and one more program that can fail |
| a shell script around `torpor bench storm` on each client | Each client would have its own template and its own busiest actors. They would start apart, and percentiles of percentiles are wrong |
| **steps in Go, each machine finding its role from its place in a list** | It calls the benchmark's and the checker's own code |

Founding needs an order, though all machines get the command at once. The first server runs `torpor cluster init`, and the other nodes start when its node
answers. So only that server's join file has the cluster's id. A real deployment must copy that file round; a cluster that lasts half an hour can do without.

## Several clients

**Each actor belongs to one client,** by the remainder of its number. That client alone has its model, so no state is shared. Every client draws the traffic
of the whole crowd, from the load's time as the seed, and keeps its own part. So there is one law of popularity, and the load is what one client would send.

**The traffic is one draw, stretched to its rate.** We first used `packed`'s way, which takes the nearest of up to 50 draws. At the full count that took 8 to 39 s
on busy cores, so clients would have missed the load's start, and it gave 746 to 751 requests a second for 754. One draw takes 0.9 to 1.3 s, and gives 754 or 755.
No small rehearsal would have shown this. In five minutes, that traffic reaches 19,000 of the 40,000 active actors.

**Records hold every request,** and the report takes its percentiles from all of them. Histograms would be smaller, but would not be exact, and could not
be split afterwards by node or by second. Reading the records back showed a trap: a request that was never served is `null` in JSON, which Go reads as 0 ms.
Made-up records of five minutes at the full count took 10 MB for all clients together, and 0.7 to 2.5 s to merge.

**The models outlast a step** in a file on the client. A step removes that file before its first request, and writes it after its last, also when it runs out of time.
We first thought that a killed step could be made good from the guest's answers. But a guest names only its last 16 requests, and a busy one has had more.
So after a kill there is no file, and `fill` makes that client's actors anew. The other choice was to report wrong answers that are not wrong.

**600 wakes are more than 600 requests.** On 50 machines, 18% of requests found their actor running. So the plan sends the wakes divided by the share
that the rehearsal found, and 3% more. The report counts the wakes that really happened, and does not say "met" with fewer.

## The judged history

The checker needs a guest that chains a hash and reports its clock and its headers, and the crowd's guest does none of that.

| option | verdict |
|---|---|
| make up a history from the crowd's answers | The links would be built from the very headers that they are meant to check |
| give the crowd the checker's guest | The actors would not be `packed`'s, and the history would be too large to fetch |
| **run `torpor verify`'s actors beside the crowd** | Both are used unchanged |

So there are two claims. For all 55,000 actors, the model shows that no request ran twice, that none was lost unless the count of rollbacks rose, and that every byte is right.
The rest of the promises, such as that a rollback never loses what was reported safe, are judged for 16 actors, a canary and some that are made and deleted. Among 192 servers those would
hardly ever meet a fault. So in a load with faults they are moved among the last four servers, and the canary is given unsaved work on each one that is about to fail.
The checker fails a history in which no fault struck live work. Those four servers are then busier than the rest, which is why `steady` should be a load of its own.

## The faults

The server does a fault to its own processes, by the clock, and records when it really began and ended. A load whose fault has no record is not judged, and fails the report.

A kill is the easy case, because other nodes see a dead process at once, while a lost machine only falls silent. So the loss stops the node and the store server
for eight leases, and only then kills them. It still differs from a real loss: the kernel goes on accepting connections, and the sandboxes run on.

As in the run on 50 machines, the crowd's clients do not use the routers of the servers that fail. The judged actors' clients do use the stalled one.
A machine may also go away unplanned. It closes no connection, so a request to its router used to wait out its whole minute, and count as unserved.
The load now asks the client's `AwaitSilence`, tries the next router after about 4 s, and avoids the silent one for two minutes. Those seconds count in the latency.
We did not give the load a `Retrying` client, which would hide the refusals and retries that the report counts.

## Sizing

`size` takes the most wakes for each of the servers' cores at which a steady phase met the p99, overall and for `remote`. It allows for growth of 85%.
So a full run that meets its target has also shown that growth. A rehearsal's servers have the actors, workers and load that they would have at the full count.

An actor costs three copies of its own data, and a fixed amount for its sandbox's pages, its garbage and the caches. The rehearsal gives that amount from its fullest disk.
The actors are as large as leaves the disks half empty. They cannot be smaller than the 3.8 MiB that a request touches, and if those do not fit, the disks decide the number of servers.

| the rehearsal's wakes a second for each core | servers of 8 cores | all machines | an actor | core-hours for half an hour |
|---|---|---|---|---|
| 0.46, as on 50 machines | 192 | 199 | 8.9 MiB | 796 |
| 0.6 | 148 | 155 | 5.7 MiB | 620 |
| 0.72 or more | 124 | 130 | 3.9 MiB | 520 |

The disk's figures in that table are guesses: 4 GiB in use at the start, and 16 MiB for each actor. With them, **faster code stops saving machines at 0.72 wakes a core.**

Smaller actors flatter a run in two ways. More of the store fits in the page caches. And a node's RAM is not scaled, since a request touches as much as before
and a sandbox is no smaller: it is a fifth of 32 MiB for each active actor, and so may hold more than a fifth of these. The p99 for `remote` alone is the guard against the second.

## The rehearsal on one machine

The test gives each of eight machines a network namespace: three for the registry, two clients and three servers, with 16 actors. It runs every step, and takes 76 to 86 s.
In two runs on four cores of a busy machine, no answer was wrong, both faults struck live work, and the checker had no objection. The lost server's canary answered after 5.4 s.
Both runs came before the change to one draw.

A larger try by hand, at a load of 240 to 440, registered 200,000 actors in 101 s and filled 110 in 73 s. We killed its first load. The audit then refused to go on, and `fill` made
the actors anew. Its steady phase was ended after 110 s, with 201 answers checked and none wrong. Its p99 was 17 s, on cores that other work had swamped. None of these times says anything of real machines.

Namespaces share a disk and `/proc/stat`, so the figures for disks and processors there are the host's.

## The first rehearsal on real machines

**The question,** written before the run. Namespaces share their processors, their disk and their page cache, and have no network between them. So one machine cannot say
whether each step works between real machines, nor where a wake's time and a machine's processor time go there. The smallest cluster that can say has
three members, one client and five servers. With fewer servers, an actor's group of three would be nearly the whole cluster.

It ran main at 20d0e3a3, before the node's log, with servers of 8 cores, members of 2 and a client of 4. The hosts are shared, traffic goes through tunnels, and a round trip takes 2 ms or more.
It had 2,000,000 actors registered, and 1,042 active and 391 cold ones of 8.9 MiB. It cost 13.3 core-hours. **Every step worked, and none of 10,289 answers was wrong.**
Set-up took 34 s, registering 127, filling 65 and the audit 42. The checker had no objection to the steady load or to the faults. It did object to a third load,
which tried another build: we stopped all nodes to change builds before its judged clients had finished, and they were refused.

At 0.59 wakes a second for each core, the p99 was 409 ms, over 1,783 requests. For `remote` it was 412, over only 24. In the storm it was 439 for bystanders and 665 for the cold actors.
The stalled and the lost server's actors waited up to 4.9 s, and nine requests were `interrupted`.

| mean ms | queue | lease | restore | in the guest | the gate, and the hops |
|---|---|---|---|---|---|
| a running actor | 15 | 9 | | 51 | 20 |
| a wake from `disk`, as 71% were | 14 | 20 | 41 | 91 | 21 |
| the slowest 2% | 24 | 30 | 96 | 252 | 25 |

The servers were half busy, and the hosts stole up to a tenth of one's time. By `perf`, a request cost 504 ms of processor time in sandboxes, most of which is its hold,
144 in the node, 71 in the store server and 23 in the tunnel. Each member used 0.55 cores, at only 25 requests a second.

Two things were not as we had guessed.

- **Garbage takes most of the disk.** A save stored 2 MiB, and the fullest server gained 18 GiB, for 2.5 GiB of its own actors' data before copies.
- **A machine's image counted as its disk in use,** so `size` would have found no room at all. `--disk` is now the space that the run may use. The table above is for `--disk 24GiB`.

## The rehearsal on 16 machines

**The question,** written before the run. How many wakes a second does a core serve at a p99 under 500 ms, overall and for `remote`, with the node's log and cheaper saves?
And how long does each step take, and how fast do the disks fill? Those size the full count. Five servers cannot say, since an actor's group is most of them.

It ran commit 4c14a6f9 once, on eleven servers and three members of 8 cores, and two clients of 4. It cost 47.8 core-hours. Hosts stole up to a third of a server's time, and speeds differed nearly twofold.
Each server had the share that it would have among 128: 12 workers, and 2 GiB for its node. There were 2,000,000 actors registered, and 3,438 active and 1,290 cold ones of 7.4 MiB.

**None of 69,098 answers was wrong, every byte was right, and the checker had no objection to any load.** Both faults struck live work.

| steady for | wakes a second | for each core | servers busy | requests | p50 / p99, ms | `remote` wakes | their p99 |
|---|---|---|---|---|---|---|---|
| 2 minutes | 39 | 0.45 | 47% | 5,810 | 102 / 365 | 102 | 454 |
| 1 minute | 57 | 0.65 | 55% | 3,867 | 121 / 346 | 128 | 481 |
| **5 minutes** | 56 | 0.64 | 55% | 19,409 | 121 / 384 | 583 | **524** |
| 1 minute | 81 | 0.92 | 68% | 5,251 | 160 / 453 | 211 | 616 |

**Overall, a core serves at least 0.92 wakes a second at a p99 under 500 ms,** twice the figure of [the run on 50 machines](machines.md), whose actors were four times as large. We tried no higher rate.
**For `remote` alone, the five minutes missed.** A line from the first row to the third crosses 500 ms at 0.57 wakes a core, but its lower end rests on one or two requests.

| at 0.64 wakes a core | p99, ms | what else |
|---|---|---|
| the storm | 531 for bystanders, which misses; 683 for the cold actors | All were served. Half of the slowest requests came within five seconds, near its start |
| the stall | 480 for other servers' actors | Its own waited up to 5.3 s, and four requests were `interrupted` |
| the loss | 444 for other servers' actors; 527 in the rest of that phase | Its own waited up to 5.5 s, and one request was `interrupted` |

### Where the time goes

| mean ms, in the five minutes | share | queue | lease | restore | in the guest | the gate, and the hops |
|---|---|---|---|---|---|---|
| `running` | 13% | 4 | 7 | | 51 | 16 |
| `memory` | 41% | 5 | 7 | 1 | 58 | 15 |
| `disk` | 42% | 27 | 20 | 47 | 86 | 15 |
| `remote` | 3% | 57 | 21 | 52 | 95 | 16 |
| the slowest 2% | | 50 | 27 | 99 | 222 | 23 |

- **A held actor's queue fell from 15 ms to 4 or 5, and that of a wake from `disk` rose from 14 to 27.** Both probably come from [the routers' holdings](router-cache.md), which try the old holder first.
- **`remote` is slower than `disk` mostly by its queue.** Under steady load such a wake is one that its last node has turned down, and each further try reads the record again.
  To read it once, and beside the stale try, is the first thing to mend: the miss is 24 ms.
- **Placement by speed works on real machines.** The slowest server had 60 wakes from packs, and the quickest two about 1,480 each. 2.9 wakes a second were declined. No run here had it off.
- A request cost 538 ms of processor time in sandboxes, most of which is its hold, 125 in the node, 29 in the store server and 20 in the tunnel. Of the node's, reading pages was 22%, and Go's collector 15%.
- Workers served for 21 to 39% of their time, so this says nothing of a cluster that is short of them.

### The size of the full count

`size --rehearsal` takes the best phase that met the target, which is the lucky minute, and asks for 136 servers. We would go by 0.57 wakes a core, and 85% growth:
**155 servers of 8 cores, with actors of about 8 MiB.** With three members of 8 cores and four clients of 4, that is 1,280 cores, and **about 530 core-hours** for 25 minutes.
The curves are shallow, so more machines buy little: `remote` may miss at any size that we can afford, until its queue is mended.

| step | here | at the full count (worked out, and not run) |
|---|---|---|
| set-up | 20 s | About the same, after two or three minutes to get the machines |
| register | 122 s | The same, since the count is the same. The servers idle meanwhile, for 40 core-hours |
| fill | 59 s | 80 actors a second would become 930, at three wakes or more for each cold one. The registry will probably set the pace: allow 4 minutes |
| steady | 354 s | The same, and within a step's 9 minutes |
| storm, stall and loss | 323 s | The same |
| audit | 40 s | 1,400 wakes a second if it kept up, which is near [the registry's limit](fleet.md). Allow 2 minutes |

## What we feared at that size

| the fear | what we found before the run |
|---|---|
| `remote` misses by its queue | A wake now [reads its record once](wake-reads.md) |
| Too few requests are wakes | 87% were in the five minutes, and 81% at the lower rate. The report counts them, so the rate needs a margin |
| The registry and the catalog's one writer get eleven times the work | They carry it: see the table below |
| At most 16 nodes delete packs, and must delete over 500 a second | They deleted 1,223 a second, and kept up |
| The collector cannot delete with a server down | It had deleted the packs, and [then looked for one of them](bugs/NEW-1000.md) |
| The collector and the check of the data key grow as the square | Both list only [the catalog's five servers](catalog-servers.md). But each node's check read the list of all servers, so the nodes now take turns, 16 in a minute |
| Every node reads the template from a few servers | Its packs are spread over all servers, and a node's folder held 249 MiB in the end. We changed nothing |
| `fill` sends each cold actor's two drops to every node | That is what a drop promises. It is 30,000 calls for each node, at any size. We changed nothing |

We had not feared three other things, and found them by reading and in profiles.

- **Each read of a wake sorted all the store servers,** to learn whether its pack was on this machine. That was 0.4% of a node's time among 11 servers, and the fleet's stand-in makes no such reads.
  On a busy machine, one call took 4.7 µs with 11 servers, 54 with 155 and 649 with 1,000. Without the sort it takes 0.5, 3.7 and 16 (`BenchmarkLocal`).
- **Every node sent its calls to one member,** since all were given the members in one order. The run now gives each machine another to begin with.
- **Up to 129 nodes each ask every store server for its status, twice a minute.** That was 7% of the nodes' time in a fleet with 155 servers.
  Nodes that start together would all do it at one moment, so from 40 servers on the gaps vary. We did not measure what that gains.

### The registry and the catalog, on one machine

These are two runs of `make fleet`, with 2,000,000 actors, on a quiet machine of 32 cores. We edited the rig to have about 1,500 workers, and RAM for about 1,900 guests, on its first number of nodes below.
So nearly every wake had an activation and a save, where about half have on real machines. No answer was wrong.

| commit | nodes, store servers | wakes a second | p50 / p99, ms | the registry's writes a second | segments a second | takeovers | packs deleted a second |
|---|---|---|---|---|---|---|---|
| 8b60ccfa | 155, 155 | 300 | 20 / 58 | 661 | | 0 | |
| 8b60ccfa | 155, 155 | 600, which gave way | 1,103 / 5,055 | 1,456 | | 7 | |
| e17b5e33 | 40, 12 | 600, while the actors were registered | 126 / 575 | 1,596 | 13 | 5 | 369 |
| e17b5e33 | 40, 12 | 900 | 52 / 396 | 1,894 | 26 | 0 | 780 |
| e17b5e33 | 40, 12 | 1,400 | 173 / 736 | 2,479 | 13 | 1 | 1,223 |
| e17b5e33 | 155, 12 | 600 | 35 / 158 | 1,415 | | 0 | |

The first run looked like a limit of the writer's. But its store servers took seven of the cores, and its nodes had the lowest priority.
With a cheaper rig around them, and nodes at the usual priority, the same registry and writer served over twice as much. The machine was nearly full in every row from 600 on, so the latencies are upper bounds.

## The full count

**The question,** written before the run. Does Torpor serve 600 wakes a second for five minutes, with 2,000,000 actors registered, 40,000 active and 1,500 workers, at a p99 under 500 ms, overall and for `remote`?
Does it keep its promises there through a storm, a stall and a loss? One machine cannot hold so many sandboxes. And 16 cannot show what grows with the number of machines:
the registry's and the catalog's work over a real network, connections between all pairs, and actors whose group is a fiftieth of the cluster.
The build has new code for silent nodes and for admission, so it is first rehearsed on 16 machines. That also gives the base for the growth.

**The target is met: 625 wakes a second for five minutes, at a p99 of 338 ms, and of 412 ms for `remote`.**
None of 692,810 answers was wrong, every byte of the 55,000 actors was right, and the checker had no objection to any load. The growth from 16 machines is 70 to 80% of linear, and misses its 85%.

It ran commit 3426d845 once, on 159 virtual machines of 8 cores (AMD EPYC) and 32 GiB: 150 servers, three members and six clients. Each server had 10 workers, and 1.7 GiB for its node.
Traffic went through tunnels, with round trips of 2 ms or more. Hosts stole up to 18% of a server's time in the five minutes, and up to 43% in the storm.
There were 2,000,000 actors registered, and 40,000 active and 15,000 cold ones. **Each had 7.4 MiB of its own,** over a warm template of 1.4 GiB. Every load that was played is below.

| steady for | machines | wakes a second | for each core | servers busy | requests | p50 / p99, ms | `remote` wakes | their p99 |
|---|---|---|---|---|---|---|---|---|
| 3 minutes | 16 | 46 | 0.52 | 43% | 9,528 | 82 / 258 | 285 | 461 |
| 2 minutes | 16 | 103 | 1.17 | 73% | 12,679 | 155 / 449 | 779 | 527 |
| **5 minutes** | **159** | **625** | 0.52 | 45% | 215,997 | **112 / 338** | 7,780 | **412** |
| 80 s | 159 | 1,095 | 0.91 | 65% | 92,182 | 170 / 496 | 5,215 | 577 |

In the five minutes no request was refused or unserved, 124 took over 500 ms, and the slowest took 793. Without those that found their actor running, the p99 was 345.
In the worst half minute it was 398, and 520 for `remote`.

| at 720 requests a second, on 159 machines | p99, ms | what else |
|---|---|---|
| 15,000 cold wakes in a minute | 418 for those, and 356 for bystanders | All were served, the slowest in 769 ms |
| a stall of 20 s | 314 for other servers' actors | Its own waited up to 1.1 s, and two requests were `interrupted` |
| a lost machine | 326 for other servers' actors | Its own waited up to 2.7 s, and four requests were `interrupted` |

Both faults struck live work. The crowd had 22 rollbacks in all, and none by the end of the five minutes.

### Where the time went

| mean ms, in the five minutes | share | queue | lease | restore | in the guest | the gate, and the hops |
|---|---|---|---|---|---|---|
| `running` | 13% | 3 | 5 | | 28 | 15 |
| `memory` | 29% | 5 | 6 | 1 | 34 | 15 |
| `disk` | 55% | 22 | 19 | 27 | 73 | 17 |
| `remote` | 4% | 34 | 20 | 34 | 80 | 17 |
| the slowest 1% | | 53 | 36 | 68 | 198 | 40 |
| the slowest 1% at 1,095 wakes a second | | 53 | 29 | 108 | 347 | 26 |
| `disk` on 16 machines, at the same load for each server | | 14 | 13 | 23 | 56 | 12 |

- **The bottleneck is the servers' processors.** From 625 wakes a second to 1,095, a wake from `disk` took 52 ms longer in its restore and its guest, and only 7 longer in all the rest.
  A request's hold is half a second of computing on average, and is most of what keeps them busy.
- **The registry had room.** Its busiest member used 45% of its 8 cores, and 52% at the higher rate.
- **The catalog kept one writer through both steady loads,** and put a snapshot of 62 MB within the five minutes.
- The collectors deleted 118,000 packs with the first load, and had 17 notes waiting after it. The fullest disk gained 13 GiB, of the 32 that it could use.
- Placement by speed gave the least used server 416 requests, and the most used 2,360.

### Growth

At the same load for each server, 14 times as many servers had a p99 of 338 ms in place of 258. The report called that growth of 100%, since that rate is the highest at which either run met the target.
**That figure only shows which rates we chose.** What counts is the rate at which the p99 reaches 500 ms.
The report now takes that from a line between a rate that met the target and one that missed it, and gives 81%. Without both, it says that the growth is unknown.

| wakes a second for each core, at a p99 of 500 ms | 16 machines | 159 machines | growth |
|---|---|---|---|
| overall | over 1.17, and 1.34 by a line through the two rates | 0.92 | under 79%, and 69% by that line |
| `remote` | 0.90 by a line, whose lower end rests on three requests | 0.73 by a line | 81% |

A wake from `disk` took 40 ms longer in the large cluster. 18 of those were in its trips to the registry and to other nodes, and 22 in its restore and its guest.
We cannot say how much of that is Torpor's. The hosts were others, and a running guest's own work took 28 ms in place of 22.
Torpor's part would include a registry that was three times as busy, about 2,500 connections on a server, and repair's surveys of all servers. We took no profile in this run.

The servers' counters from before and after the first load say a little more. They include the checks of the answers.

| at 0.52 wakes a second for each core | 16 machines | 159 machines |
|---|---|---|
| the node's processor time for a request, ms | 117 | 168 |
| time that the host stole for a request, ms | 41 | 62 |
| MB fetched and stored for a request | 4.7 and 1.0 | 4.7 and 1.0 |
| requests that woke an actor from `disk` or `remote` | 52% | 58% |
| requests that woke a parked actor | 0.1% | 4.9% |
| a cut, which calls no other machine, ms | 17 | 23 |
| an upload, ms | 41 | 60 |
| a commit, ms | 7 | 12 |
| a node's open descriptors | 970 | 1,700 |

So what grew is the node's own processor time, by 44%, while the bytes stayed the same. A cut grew nearly as much, which points at the hosts.
The loads also differed: the larger one was longer, and its nodes had begun to park actors. No one part of Torpor stands out, so we changed nothing.

### What it does not show

- **The actors are small.** The whole store fitted in the servers' page caches. Actors of 1.4 GiB have run only a few at a time.
- **Most `remote` wakes read no network.** The word means that the node had no cached copy. About nine in ten were on a machine whose own store server had the packs.
- **A hold hides the wait for the catalog,** which runs beside it. The writer put about 25 segments a second, so a wake with no work to do would have waited for those.
- The five minutes reached 18,482 of the 40,000 active actors. The other 1,945,000 registered actors never ran. Workers served for 27% of their time.
- Each actor's client kept to one router. The faults struck one server at a time, and neither a member, the catalog's writer nor one of its five servers.

### What it cost, and what surprised us

| step | took |
|---|---|
| getting the machines, and copying the build to them | 3.7 minutes |
| set-up | 35 s |
| register and fill, at once | 174 s. The fill made about 800 actors a second, and its 4,500,000 drops were over within 117 s of its start |
| the three loads | 391, 134 and 359 s, with the checks of their answers |
| audit | 48 s, which is over 1,100 actors a second |

The run took 24 minutes and 500 core-hours, and its rehearsal 29.

- We had guessed that the registry would make the fill take four minutes, and that `remote` would be the hard part. Neither was so.
- During the set-up and the fill, nodes logged over 6,000 times that a store server was silent, and the catalog had seven terms. Three writers gave up for being slow.
  One stopped seconds after the founding, because "the registry has compacted its history past the catalog's mark". No step failed.
- The collectors still logged 35 failures to read a manifest. That fits what [NEW-1000](bugs/NEW-1000.md) leaves, since a node's loss moves notes between them.

We read those logs later.

| what was logged | its cause | verdict |
|---|---|---|
| "compacted its history past the catalog's mark" | A term logs that, with no new snapshot, if its predecessor has raised the mark since the takeover. The same node began the next term. | The warning was false, and is gone. See `TestATermWhoseMarkHasMovedEndsWithNoSnapshotAndNoAlarm`. |
| 6,482 silent servers | 2,719 name three machines whose hosts stole 20 to 21% of their time during the fill, where the median was 2%. Another 1,158 name the catalog's five servers. | A server is silent after 300 ms. In the fill the median one answered 72 ms after that, and the slowest 1.7 s. None reached the 3 s at which a call is given up. |
| Seven terms | One was the founder's, one followed the first row, and three were [handovers for slowness](fleet-collapse.md#the-mend-that-is-in-use). The other two were takeovers, which log no reason. | All came before the loads. A series of handovers costs a takeover each, and no data. |
| 35 manifests that could not be read | They were those of nine actors. Each error names only the stalled or the lost server, so all the others had said "not found", and the packs had gone. | Such a note waits, and deletes none of its checkpoint's packs. See `TestAManifestThatCannotBeReadCostsNoLivePackAndLeaksNone`. |

**Another run of this kind is not worth its cost.** It would only sharpen the figure for growth, which the hosts blur by as much. Larger actors would teach more, and 16 machines can show that.
