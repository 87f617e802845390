# A hundredth of the brief, at the real size

2027-01-10. Status: the benchmark is in use, and this is the record of its first run. It missed every target for speed.

Real sizes and real ratios had never met. We ran 592 actors of 1.4 GB on 16 workers and 56 machines, at 6.5 wakes a second.
**No answer was wrong. But the median request took 1.4 s, and the p99 was 14 s, where the target is 0.5 and the floor 0.26.** Half of the servers' time was idle.
Guests waited for one fault after another, mostly far from their packs, while the nodes filled and parked the same guests again and again.

    bin/torpor bench full-count size --hundredth --plan build/plan --cores 4 --disk 24GiB
    sudo unshare --net --mount journal/hundredth/rehearse.sh DIR      # every step on one machine, at a tiny size

[The benchmark's page](../internal/lab/bench/README.md#a-hundredth-at-the-real-size) has the steps. The tables come from [the earlier run's scripts](where-the-time-goes.md), and the links' speed from [link.py](hundredth/link.py).

## The question

This was written before the run. [The full count](full-count.md) had actors of 7.4 MiB, and [the real size](where-the-time-goes.md) had 12 actors on idle machines.

**With 27 actors of 1.4 GB for each worker, and a store that is not in RAM, is the p99 under 500 ms, overall and for `remote`?
Does that hold for the bystanders of a storm and of each fault? If not, in which stage, on which rung and in which kind of actor does the time go?**

One machine cannot answer it. Three copies of 592 such actors take about 630 GiB, and a wake's bytes must cross real disks and links.
The machines that we can borrow have 24 GiB of free disk each, so the disks decide the smallest cluster.

A rehearsal on 13 machines comes first, with three servers that each have their full share. One machine cannot show a power loss,
nor how fast the disks fill and the links carry when a worker has 37 actors of this size.

The rehearsal missed the target by far, and left one more question for the run: how much of the time is the wakes' own, and how much comes of having one worker on each node?
So after the planned loads, the same cluster plays the steady traffic once more, with other flags for its nodes.

## What was checked

**None of 17,047 answers was wrong, and at the end every byte of all 592 actors was right.** The checker had no objection to any of the six loads.
Four of the five faults struck its live work. The crowd had three rollbacks, each announced, of actors with unsaved work on a struck server.
The checker judges only its own small actors, [as before](full-count.md#the-judged-history).

## The machines

| role | machines | cores | runs |
|---|---|---|---|
| servers | 16 | 4 | a node with one worker, 3 GiB of `--node-memory` and 2 GiB of cache, and a store server |
| stores | 36 | 2 | a store server |
| members | 3 | 2 | the registry, with 2,000,000 actors |
| client | 1 | 4 | the load, the models, and the checker's clients |

All were virtual machines (AMD EPYC, of two models) on shared hosts, with their traffic in tunnels.
**A link carried 140 to 329 MB/s over one connection, and 214 to 397 over four. A round trip took 1.2 to 3.4 ms.** One direct read of 64 KiB from a disk took 0.25 to 1.4 ms.

Each actor had 400 MB of memory and 1,024 MB in 19,073 files, and a third were Node.js. The store held 353 MiB of each, so **the data compressed 3.84 to 1.**
Every store server's files were evicted from its page cache every 5 s. We cannot tell what the hosts cached.

| layout | actors with a worker beside a copy | verdict |
|---|---|---|
| a real deployment, with a node of 16 workers beside every store server | all, on three nodes | Its disks cannot be had |
| 16 servers and 44 stores, with no zones | 61%, by arithmetic | Two in five could never be near |
| **the servers as one zone, and the stores as two** | all, on one node | Each server holds 13 GiB, which just fits |

**This layout is harsher than a real one.** An actor has one worker beside its packs, where it would have 48. So it is often turned away, and a long request holds up a whole node.
It is kinder in giving each worker four cores and a disk. A request is *near* below if it ran on the machine that has its actor's packs.

## Against the targets

Times are in ms, with the hold taken off. Each load was played once. The first three rows are of b5139b3f, and the others of 9f9ddd17, which has the new scheduler.
The actors were filled by a slightly earlier build, and kept its sandbox build. Each change of build restarted the nodes, and so emptied their RAM.

| load | requests; unserved | p50; p99 | `remote`: p50; p99 | the floor's p99 |
|---|---|---|---|---|
| **steady, ten minutes** | 4,703; 0 | **1,376; 13,930** | **2,208; 17,678** | 262 |
| the storm's bystanders | 765; 7 | 4,871; 55,756 | 4,688; 43,479 | 262 |
| the storm | 160; 4 | 18,770; never | 16,674; 57,283 | 262 |
| **steady, five minutes, with the new scheduler** | 2,387; 1 | **1,706; 22,407** | **2,380; 14,647** | 303 |
| the storm's bystanders | 698; 0 | 2,478; 19,452 | 3,222; 21,642 | 303 |
| the storm | 160; 0 | 5,051; 37,739 | the same | 303 |
| bystanders of a member's power loss | 162; 0 | 2,611; 36,231 | 3,274; 11,156 | 348 |
| of a server's stall for 20 s | 140; 0 | 2,699; 31,131 | 3,227; 6,282 | 348 |
| of a server's cut for 20 s | 161; 0 | 2,416; 37,782 | 4,974; 37,782 | 348 |
| of the loss of the registry's leader | 175; 2 | 2,773; never | 3,560; 24,238 | 348 |
| of the loss of the catalog's writer | 132; 0 | 2,071; 52,239 | 2,654; 24,035 | 348 |

A p99 of under 300 requests is one of their three worst. A request is given up after a minute. The floor takes the quickest request of each kind for its warm time:
65 ms in Python, 98 in Node.js, and 262 with a collection. So it is low for the slower machines.

The faults' five minutes had 19 unserved requests in all. Three were `interrupted` on the struck servers, and 16 timed out, all but one of them for two Node.js actors.
The times outside the faults were as bad as those within, so **this run cannot show what a fault adds.** In that load the checker's clients all use four of the servers, which makes it worse than the steady one.
The canary answered 5.3 s after the writer's machine fell silent.

### Thrash

Each step lasted 25 s, and began with the last one's queue. The nodes had just been restarted, and there was no first lap. A request rewrites 100 MB, at random places.

| load | requests; unserved | answers a second | the floor's | MiB fetched and stored for an answer |
|---|---|---|---|---|
| 25% | 200; 67 | 3.5 | 8.0 | 182 and 25 |
| 50% | 400; 302 | 3.8 | 15.8 | 144 and 29 |
| 100% | 800; 694 | 3.8 | 23.0 | 114 and 27 |
| 200% | 1,600; 1,422 | 3.5 | 23.0 | 123 and 30 |

**Goodput did not collapse, but it was a sixth of the floor's.** An answered request spent 7 to 13 s in its guest. Saves took under 2% of the workers' time,
so at this size thrash is a cost of loading, and not of saving.

## Where the time goes

These are the ten steady minutes. A stage's cell has its mean in the typical requests (p45 to p55), and then in the slowest hundredth. Under 300 requests, that is three or fewer.

| | requests | p50; p99 | in a queue | lease and restore | the guest's work and faults | stalled in its hold | the gate, hops and retries |
|---|---|---|---|---|---|---|---|
| **all** | 4,703 | 1,376; 13,930 | 204; 3,086 | 89; 110 | **826; 7,279** | 241; 1,301 | 21; **7,981** |
| `running`, near | 219 | 476; 8,903 | 87; 8,010 | 11; 6 | 279; 1,341 | 75; 451 | 22; 29 |
| `running`, far | 584 | 1,941; 22,032 | 794; 4,486 | 6; 6 | 913; 5,520 | 214; 2,581 | 20; 23,078 |
| `memory`, near | 659 | 640; 8,183 | 115; 4,116 | 46; 30 | 297; 1,081 | 159; 3,740 | 21; 24 |
| `memory`, far | 1,314 | 1,329; 14,315 | 152; 4,024 | 39; 16 | 887; 4,540 | 241; 1,362 | 21; 8,202 |
| `disk`, near | 411 | 1,128; 7,495 | 134; 296 | 85; 126 | 639; 1,977 | 236; 6,256 | 20; 25 |
| `disk`, far | 727 | 1,507; 7,934 | 148; 187 | 88; 165 | 1,073; 6,158 | 187; 1,975 | 22; 22 |
| `remote`, near | 267 | 1,336; 9,973 | 336; 5,979 | 221; 424 | 545; 1,272 | 219; 3,332 | 17; 25 |
| `remote`, far | 522 | 2,701; 18,422 | 315; 2,007 | 241; 366 | 1,769; 15,407 | 361; 641 | 23; 2,030 |
| Python | 3,252 | 1,164; 9,327 | 145; 4,504 | 89; 65 | 695; 3,503 | 210; 2,312 | 21; 1,429 |
| Node.js | 1,160 | 2,027; 17,813 | 385; 5,277 | 77; 34 | 1,237; 2,607 | 319; 1,499 | 19; 18,318 |
| Node.js, collecting | 291 | 3,039; 19,627 | 341; 1,253 | 73; 307 | 2,317; 19,595 | 309; 434 | 18; 4,030 |

The retries are of requests that waited behind their own actor's slow ones until they were refused. The traffic does not wait for answers, as an agent would.

| mean of the machines, and their range | servers | stores | members |
|---|---|---|---|
| processors: the node, or the member | **26% (20 to 30)** | | 16% (13 to 18) |
| sandboxes and the kernel | 11% (9 to 14) | 2% | 8% |
| the store server; the tunnel | 2%; 2% | 4%; 2% | 0%; 7% |
| stolen by the host | 3% (1 to 10) | 2% (0 to 9) | 6% (2 to 14) |
| idle, and idle for the disk | **51% (41 to 58)**, and 4% | 89%, and 1% | 60%, and 2% |
| the disk is busy | 16% (13 to 20) | 8% (5 to 12) | 5% |
| the disk's MB/s: read; written | 52 (28 to 91); 35 (16 to 62) | 16; 11 | 0; 1 |
| the link's MB/s: sent; received | 11 (6 to 16); 17 (12 to 22) | 5; 2 | 1; 0 |

**No processor, disk or link was full, on average.** No one server was to blame: half of them had a p99 of over 12 s.

### Taking two causes away

We played the steady traffic twice more for 150 s, on 9f9ddd17. These are not the brief's ratios. Each began with the actors where the last load had left them, and had another draw of traffic.

| | one worker a node | three workers | three, and [no `costly` fills](hundredth/no-costly-fills.patch) |
|---|---|---|---|
| **p50; p90; p99** | 1,706; 6,393; 22,407 | 637; 2,231; 6,324 | **442; 1,495; 4,879** |
| under 500 ms; near | 10%; 27% | 39%; 41% | 56%; 62% |
| a typical request: queue; guest; stalled | 280; 1,058; 250 | 45; 498; 23 | 22; 348; 16 |
| the slowest hundredth: queue; guest | 5,563; 6,068 | 2,486; 4,829 | 3,157; 4,832 |
| p50 from `memory`: near; far | 1,063; 1,560 | 376; 678 | 338; 644 |
| p50 from `remote`: near; far | 1,249; 2,907 | 686; 3,083 | 903; 1,948 |
| for a request: preemptions; `costly` fills | 2.4; 0.34 | 0.1; 0.35 | 0; 0 |
| MB loaded ahead; of images written | 164; 73 | 139; 51 | 44; 13 |
| faults of files, and their ms | 511, 744 | 646, 887 | 73, 159 |
| faults of memory, and their ms | 206, 339 | 138, 232 | 146, 214 |
| the node's share of the processors | 28% | 25% | 12% |

The faults are the nodes' counters, which include those of fills. The last column's gain in the median comes mostly with its being nearer, which time alone may have caused.
In the rehearsal, with one worker a node, the same patch did not help: the median went from 700 to 928 ms, though only the second run had the checker's clients beside it.

## What stands in the way

| | the measurement | the lead |
|---|---|---|
| 1. An actor that strays stays away | Two requests in three ran far, and their guests took two to three times as long. The near share fell from 45% in the first minute to 27% in the last. 2,479 far requests were on the node of the one before | A wait of 10 or 60 ms for the near worker is too short, when straying costs a second at every later request. Weigh it by the actor's size, and send a sleeping actor home |
| 2. Faults come one by one, on every rung | In the best column, a request had 219 faults at 1.7 ms each. Even a `running` actor took 194 ms near and 495 far, for work of 65 to 100 | This guest picks its files and a fifth of its memory at random, so no history foretells them. Only cheaper faults help, or more RAM |
| 3. `costly` fills undo each other | 1,785 fills in ten minutes. The nodes loaded 841 GB ahead, wrote 385 GB of images and read 516 GB back, for requests that touched 132 GB. That is about half of a node's processor time | A node's RAM holds six whole guests of 27. `LikelyToStay` asks only whether they fit when parked |
| 4. A collection far from its packs | These took up to 40 s, and their actors' later requests timed out behind them. The ten minutes had 191 sweeps | A far sweep waits for room on the link, and the nodes' calls had waited 23,000 s for that in all, on links that were 6% used. We have not traced such a request |
| 5. One worker on a node | Queues and stalls are a third of the typical request, and a ninth with three workers | Mostly this layout's. But the floor shows that the 16 workers were enough, if a wake were free to move |

Even the best cell misses: a Python actor that was running beside its packs, with spare workers and no fills, had a median of 218 ms and a p99 of 1,907.

## What else we saw, and what we got wrong

- Filling took 596 s, and registering 247 beside it. The catalog's writer gave up its place 19 times in the fill, all but once for being slow.
- Compaction logged 9 times in the first load that it could not read memory in time. It left those pages where they were.
- The stores vacuumed 2,833 volumes in the ten minutes, and repair made 2,233 copies, with no fault. About 2,700 puts had taken a detour.
- The checker's clients add about two small requests a second whatever their rate, and half a wake from a template. That is a quarter more requests than planned.
- We guessed that the links and `remote` would be the limit. But `running` was as slow as any rung, because a lazy wake leaves its costs to the requests after it.
- We first took the floor's warm times from `running` requests. At this size those wait for pages too, and gave a floor of 3 s.
- The data is rows of 16 bytes, of which four are random. Zeros would compress as well, but decode far faster than real data. We did not time its decoding against a real heap's.
- The loads reached 268 of the 432 active actors in the ten minutes. The other registered actors never ran.

The audit took 472 s. The run held 146 cores for 64 minutes, which is 157 core-hours, and the rehearsal cost 16.
The rehearsal's 1,440 answers were right too. Its first load has no judged history, because we began it while its nodes were restarting.
