# Simulating 40,000 active actors on 1,000 machines

2027-01-04. Status: in use. The runs here are from before [the ladder](ladder.md), so they are replayed without its rungs, whose model no real run has checked.

No test bed of ours holds the size that Torpor is designed for, which is 40,000 active actors on 1,000 machines.
So `torpor sim` runs the daemon's own decisions on virtual time, with costs that were fitted to real runs.
At that size a wake's p99 was about 425 ms, and no promise was broken. It predicted three of six real runs within 25%, and missed the other three.
With today's protocol it [predicts a rehearsal](#with-the-nodes-log-against-the-rehearsals) up to 55% busy, and has the registry give way before ten times that size.

    bin/torpor sim steady --nodes 1000 --seed 1
    bin/torpor sim compare journal/simulator/fit.json journal/simulator/run.json

[docs/simulator.md](../docs/simulator.md) describes the command and its scenarios.
**Every figure here is simulated, unless it is marked real.** Times are in ms.

## How to run the same code

| option | verdict |
|---|---|
| all of `node` and `router` under `testing/synctest` | Nothing is written twice. But Go picks among ready goroutines and `select` cases at random, so a seed replays nothing. Not built |
| rewrite the node and the router as state machines | There would be one copy of the code, but it is a rewrite of the part that has been tested hardest. Not built |
| **move the decisions out, and write the loops twice** | Chosen. The decisions about an actor's next step, the order of its requests (`mailbox.RouterQueue`) and its node (`placement.Search`) came out of the goroutines |

The price is that the two sets of loops can drift apart. In the simulator's first hour the daemon gained four facts that the simulator's
loops had to be told of, and nothing but a reader notices a missing one. The loops are coroutines (`iter.Pull`) on one queue of events, so
they read like the daemon's.

## The costs in the model

| cost | default | the real measurement that it comes from |
|---|---|---|
| a wake from the store | restore 45, load 135, the guest 35, and 140 serial reads: about 265 in all | `full` on [four machines of 8 cores](baseline.md): p50 250 to 291. With [later gains](one-wake.md), 190 and 250 on two VMs |
| the spread of a wake's time | 0.15 in the logarithm | the p99 over the p50 in the runs of `full` gives 0.11 to 0.24 |
| bytes fetched at a wake, and stored at a save | 44 and 6.5 MiB | `full` |
| a save | cut 45, pack 40, sync 10 | a pause's p50, 107 to 120. The split is a guess |
| registry | 54,000 reads and 21,000 writes a second | [our early experiments](early-experiments.md) with etcd: three members, 2,000,000 records |
| 16 cores, a disk of 1 GB/s, a round trip of 0.5, 40 MiB for a bare sandbox | | assumed |

## Against the real benchmark

`torpor bench packed --scale 0.25` ran four times on each of two VMs of 8 cores, with 4 nodes and about 110 actors. Costs were fitted to the
run with 4 workers a node, never to a p99, and the other three were replayed request for request. The model was fixed before any of them
ran. The target is a prediction within 25%.

| VM | workers a node | p50 real, simulated | p99 real, simulated | verdict | real p50 of a running actor in this run, and in the fitted run |
|---|---|---|---|---|---|
| A | 2 | 90, 82 (−9%) | 275, 282 (+2%) | met | 67, 68 |
| A | 1 | 81, 87 (+7%) | 571, 467 (−18%) | met | 55, 68 |
| A | 3 | 66, 87 (+31%) | 196, 254 (+29%) | **missed** | 47, 68 |
| B | 2 | 59, 69 (+17%) | 210, 229 (+9%) | met | 43, 56 |
| B | 1 | 117, 71 (−39%) | 455, 277 (−39%) | **missed** | 79, 56 |
| B | 3 | 132, 73 (−45%) | 426, 217 (−49%) | **missed** | 111, 56 |

We put the misses down to the VMs, whose own speed moved as much (the last column). B's host took a fifth of its CPU time in its last two
runs, and 1% before. With costs fitted to the first of those two runs, the second is predicted within 3%. Fitting again in the same way on A
made its prediction worse, +39% and +51%, so the model may be at fault too. Single tiers are further off than the whole, by up to 110% at a
p99 of 40 requests. [simulator/](simulator) has the first row's runs, and a test replays them.

Nothing real checks the model beyond four nodes. A wake on a machine that has none of its bytes, over a link of 75 MB/s and 3 ms, takes 853
against a real 793. But that is no independent check, because we knew the real figure when we changed the model to let faults overlap the
prefetch.

## At the target size

These runs are of commit 0b260ac. Each simulates ten minutes of 603 wakes a second, and a storm comes on top of that. No run broke a
promise. Several figures in a cell are seeds 1 to 3. `remote` is a wake from the store. The bystanders are the actors that are not part of
the storm or the stall. The last column is the simulator's naive policy, for comparison.

| scenario | nodes | wake p50 | wake p99 | `remote` p99 | bystanders' p99 | refused | naive: p50, p99 |
|---|---|---|---|---|---|---|---|
| steady | 200 | 101 | 385, 386, 385 | 410, 412, 409 |  | 0 | 247, 686 |
| steady | 1,000 | 246 | 424, 423, 425 | 467, 469, 468 |  | 0 | 437, 1,192 |
| steady, with 8 cores a node | 200 | 112 | 485 | 530 |  | 0 | 255, 733 |
| steady, with 8 cores a node | 1,000 | 254 | 438 | 479 |  | 0 | 440, 1,218 |
| storm | 200 | 107 | 400 | 432 | 433 | 0 | 277, 726 |
| storm | 1,000 | 251 | 437 | 474 | 470 | 0 | 443, 1,276 |
| storm `--read-all` | 200 | 215 | 7,829 | 9,913 | 14,208 | 562 | 376, 21,940 |
| storm `--read-all` | 1,000 | 258 | 3,196 | 5,285 | 6,010 | 110 | 463, 8,319 |
| stall | 200 | 105 | 407 | 857 | 15,562 | 71 | 251, 734 |
| stall | 1,000 | 246 | 430 | 475 | 479 | 3 | 437, 1,221 |

- **On 200 nodes of 8 cores `remote` misses 500.** We began with 8 cores, and made the default 16 on seeing that miss, since each of 200
  nodes has 7 or 8 workers. The spread went from a guessed 0.2 to the measured 0.15 at the same time.
- **The storm fetched 692 GB,** where whole images would be 6.3 TB.
- **With `--read-all`** it fetched the 6.3 TB. On 200 nodes the workers were full, and reads peaked at 130 GB/s of the disks' 200. Every
  request was served, and no refusal was late. But the bystanders wait as long as the storm does. (The naive policy shares the code that
  decides an actor's next step. A late change to that code took its p99 on 200 nodes from 11,933 to the 21,940 in the table.)
- **The stall** rolled back 595 actors on 200 nodes and 122 on 1,000, and interrupted the requests in progress on the stalled machines. With
  a quarter of 200 machines stopped, one actor in 64 has all three copies on them, and waits out the 20 s on a worker. Nothing spreads
  copies over racks.
- At most 6,175 of the 40,000 actors were in RAM. The registry saw 3,200 to 3,400 transactions a second, so ten times the target size would
  bring its writes near their ceiling.
- Ten simulated minutes, of both policies at once, took 168 to 239 real seconds and under 5 GiB, with four runs sharing a VM of 8 cores.
  Thrash is slower than real time: 196 to 200 s and under 7 GiB for its one minute.

| thrash: answers a second at a load of | 25% | 50% | 75% | 100% | 150% | 200% |
|---|---|---|---|---|---|---|
| 200 nodes | 688 | 1,427 | 1,650 | 1,637 | 1,590 | 1,875 |
| 200 nodes, naive policy | 676 | 1,226 | 1,294 | 1,289 | 1,310 | 1,324 |
| 1,000 nodes | 691 | 1,430 | 1,821 | 1,911 | 1,894 | 1,987 |
| 1,000 nodes, naive policy | 670 | 1,289 | 1,467 | 1,472 | 1,501 | 1,526 |

In these runs, of three minutes each, the target of 500 ms does not hold:

| scenario | wake p99 | remark |
|---|---|---|
| `steady` on 100 nodes, and on 50 | 460, **674** | short of cores |
| `steady` on 1,000 nodes, with wakes a third slower, as on one of our VMs | **522** | there is little slack |
| `storm` on 1,000 nodes, with links of 75 MB/s and 3 ms | **1,203** | nothing refused. The naive policy never serves 8,753 |
| `storm --read-all --disk 400` on 200 nodes | **never** | The disks stay full, at up to 70 GB/s of reads, and refusals are on time. But 5,404 clients give up after their minute |

With slow disks, [admission by bytes](admission.md) does nothing, because it watches the link, and these bytes come from the node's own
disk, after the wake has its worker.

## With the node's log, against the rehearsals

The sections above are of the older protocol. The model now also has held sleepers, the catalog's one writer, and watchers that end a lease early.
Its registry serves the 7,000 writes a second that [the fleet](fleet.md) measured, and not 21,000, and heartbeats take their share.
The two real runs in [simulator/](simulator) are marked `old_protocol`, and are replayed without held sleepers or the catalog.

    go test ./internal/lab/sim -run NONE -bench 'SecondRehearsal|RehearsedMachines' -benchtime 1x -v

We fitted five costs by hand to [the first rehearsal](full-count.md), on five servers: to its mean times for a running actor and from `disk`, its share of wakes from packs,
its half busy servers, and its p99 of 409. We then fixed them, and ran the rehearsal on 16 machines once. We had read its figures before. All its servers are alike in the model, and were not in truth.

| wakes a second | servers busy: real, simulated | p50: real, simulated | p99: real, simulated | `remote` p99: real, simulated |
|---|---|---|---|---|
| 39 | 47%, 43% | 102, 124 | 365, 318 (−13%) | 454, 346 |
| 56 | 55%, 57% | 121, 170 | 384, 429 (+12%) | 524, 435 |
| 81 | 68%, 78% | 160, 306 | 453, **697 (+54%)** | 616, 734 |
| 56, the bystanders of the storm | | | 531, **771 (+45%)** | |

**So it meets the 25% for the p99 up to 55% busy, and is far too gloomy above that.** Its p50 is 22 to 91% too high. It slows work too much for each other that shares the cores.
It also has 15% of requests wake from `remote`, against a real 3%, partly since its caches start empty.

These runs have the same machines of 8 cores and the same small actors, with one seed each. None broke a promise. Those at 600 wakes a second last three minutes, and the others 30 to 45 s.

| nodes | active | wakes a second | servers busy | wake p50, p99 | `remote` p99 | what else |
|---|---|---|---|---|---|---|
| 155 | 40,000 | 600 | 44% | 153, 345 | 348 | [The real run](full-count.md) came later, with 625 a second on 150 servers: 45% busy, a wake p99 of 345, and 412 for `remote`. |
| 1,000 | 40,000 | 600 | 7% | 99, 243 | 279 | |
| 1,000, in a storm | 40,000 | 686 | 7% | 110, 262 | 288 | The bystanders' p99 is 282. |
| 1,000, of which 50 stall | 40,000 | 600 | 7% | 99, 248 | 289 | 15 requests were unserved. The stalled machines' actors have a p90 of 3.5 s, and a few wait out the 20 s. |
| 1,000 | 160,000 | 2,400 | 28% | 140, 275 | 281 | |
| 1,000 | 400,000 | 6,000 | 34% | 24 s, never | 30 s | **It is overloaded at once,** and serves 3,900 a second. |
| 1,000, with a registry of 21,000 writes a second | 400,000 | 6,000 | 68% | 221, 548 | 562 | That is so busy that the model is gloomy. |

**At 20,000,000 actors, 400,000 active and 6,000 wakes a second, the registry's writes are what gives way.** One registry carries four times the target, and not seven.
So ten times needs three [cells](ten-times.md), or a registry that is three times as fast. The model gives a registered actor no cost, and the catalog's writer none for each change.
So it says nothing of a member's size, of compaction, or of a snapshot of 20,000,000 records.

## What it found

**Overload swamped the registry.** A request with no worker went round five nodes again and again, and read its record before each. In an
early model, with one queue of 15,000 transactions a second, a tenth of the target size was enough: goodput fell from 165 a second to 32, as
workers waited for their leases. That model was too harsh, since etcd reads faster than it writes. With the present one, on 200 nodes:

| thrash | attempts for a request | transactions a second, over the whole run | answers a second at 200% |
|---|---|---|---|
| before | 11 | 40,576 | 1,507, and falling |
| **with `placement.Budget`** | 2.75 | 14,217 | 1,882 |

A router now has a budget. Each try that will not wait long for a worker spends from it, and each delivery adds to it. When the budget is
empty, a request waits at its first choice of node. The cost is that it may wait there for 10 s while another node has a worker, and is
refused at its deadline, not early. A router in a cluster of four has 500 tries a second, so small clusters seldom notice.

**Nodes of one or two workers missed the target.** 1,500 workers on 1,000 nodes are often all busy on a given node. A request waited 150 ms
there, then for a save, and only then woke elsewhere. These runs are at a quarter of the size, with one seed each:

| rule | wake p99 | `remote` p99 |
|---|---|---|
| before (with a spread of 0.2, and 8 cores) | 603 | 666 |
| wait 40 for a worker, not 150 and 60 (with a spread of 0.2, and 8 cores) | 507 | 551 |
| wait 20 for a worker (with a spread of 0.2, and 8 cores) | 482 | 525 |
| wait 10 for each worker and 10 more, among 16 nodes or more (with the present costs) | 461 | 501 |
| **wait 10 for each worker and 10 more, and save at once on a node of one or two workers** | 422 | 459 |
| wait 10 for each worker and 10 more, and wait 3 at other nodes, not 10 | 436 | 468 |

The shorter wait at other nodes lost because a real idle actor may need that long to give up its worker. Saving at once costs no bytes in
the model, which adds up each request's changes. In truth two requests rewrite some of the same pages, so it does cost some, and we have not
measured it.

**Choosing a node sorted all of the nodes.** That took a real 139 to 174 µs among 1,000, on a busy machine. It now takes 19 µs.

## Does the checker see anything?

20,000 seeds of `faults` broke no promise. We then broke the product's own source, one line at a time, and ran 300 seeds for each:

| taken out | seeds that fail |
|---|---|
| `lease.Activate` raises the epoch | 300 |
| `lease.Deliver` marks the actor unsaved | 297 |
| `lease.Commit` keeps the actor marked unsaved for later requests | 83 |
| a node releases only an actor that is saved | 297 |
| a router's queue for an actor waits for the request before | 12 |
| a mailbox refuses a late request, and turns back the requests after a lost one: both rules at once | 16 |
| each of these alone: a mailbox's refusal of a late request; its turning back of the requests after a lost one; its refusal of a request whose predecessor is missing; the fence's rise in `Abandon`; the check of a queued request's fence | 0 |

Other checks cover for those in the last row. We have shown that only for the mailbox's two rules, which fail when both are taken out.

## Wrong guesses

- **That work slows only once the cores are full.** Fitted that way, one real run predicted another's p99 30% too low. A wake slows with
  every other that shares the machine; those two runs were then set aside.
- **That an actor's first wake needs a cost of its own.** In `packed` it is no slower than later ones.
- **That the naive policy's thrash was just slow to simulate.** It was our own livelock: an actor told to leave RAM asked for a worker,
  which cancelled that decision.
