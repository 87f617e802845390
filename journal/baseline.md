# The baseline, and where we stand

2027-01-04. Status: a record of measurements, taken before the catalog and the ladder of rungs were built.

This entry says whether each of [our targets for speed](targets.md) was met or missed, on real machines.
A wake from the store became 2.6 times faster than at the baseline, commit d3ad3e5, and met its target of 500 ms on one machine.
Many targets were missed, among them those for scattered pages, Node.js, wakes from disk or RAM, and most of those over capped links.

    torpor bench full --tiers store --wakes 90 --actors 4    # the first table; each later section gives its own flags

## How to read the tables

The baseline is commit **d3ad3e5**. It was the first that kept the five promises on several machines, before any work on speed.
"Now" is commit **ea2882c**, and "before" is 2720b87, unless a row names another commit.
Times are in ms. Three figures in a cell are three runs, and the worst decides. With 150 requests or fewer, a p99 is one of the two worst.

[docs/benchmarks.md](../docs/benchmarks.md) describes the workloads `full`, `packed`, `storm` and `thrash`. The tables use these words:

- The *warm time* is what a request takes in an actor that is running and has all its data.
- The *floor* is the warm time, plus the time that the link needs for the bytes that the request touches.
- An actor's *group* is the nodes whose machines hold its packs.
- *Filling* is the benchmark's first step, in which it writes each actor's data.
- *Bystanders* are the ordinary actors that run beside a storm.
- A `remote` wake is one that read from the store, and not from the node's cache.

All figures here are **real**. Every answer was checked, and none was wrong. For size, see [fifty machines](machines.md) (real),
[the fleet](fleet.md) (stand-in) and [the simulator](simulator.md) (simulated).

The machines of 8 AMD cores are virtual, and each run had its own. They share their hosts, which were busy: Python's warm time was
32 to 55 ms, where it was 20 to 35 for "before". So the columns "before" and "now" are not a fair comparison. Only runs that alternated are.

## Baseline against now

We ran `torpor bench full --tiers store --wakes 90 --actors 4`, which makes three wakes a second. The two commits alternated, on one machine of 32 AMD cores that ran nothing else.
We used four actors and not six, to fit our time. With six, [one-wake](one-wake.md#the-result) had a p99 of 238, 264 and 292.

| | baseline | 5f47c40 |
|---|---|---|
| wake p50 | 593, 606, 635 | 206, 230, 242 |
| wake p99, against a target of 500 and a further goal of 200 | 656, 660, 728 | 246, 269, 279: the target is met, but not the goal |
| the first wake after filling, p50 | 948, 903, 1,123 | 416, 543, 468 |
| pause p99 | 141, 130, 136 | 71, 79, 80 |
| CPU time for each cycle | 1,011, 1,054, 1,162 | 570, 633, 662 |
| fetched for each cycle, MiB | 61 | 44 |
| stored for each cycle, MiB | 5.5 | 6.1 |

That is 2.6 times faster, for a tenth more bytes stored.

## `full` on one machine of 8 cores

The flags were `--actors 3 --wakes 100 --rate 1.5`. The disks are too small for six actors.

| | target | before | now | verdict |
|---|---|---|---|---|
| wake from the store, p99 | 500, and the goal is 200 | 206, 325, 350 | 233, 285, 321 (p50 195, 244, 278) | met, but not the goal |
| wake from the store with `--scatter`, p99 | 500 | 1,186, 1,249, 1,255 | 494, 557, 954 (p50 419, 445, 525) | **missed** in two runs |
| wake from the store with `--node`, p99 | 500 | 903, 939, 1,430 | 574, 765, 975 (p50 480, 550, 648) | **missed** |
| wake from disk, p99 | 200 | 178, 314, 335 | 232, 305, 307 | **missed** |
| wake from RAM, p99 above the warm time | 25 | 16, 29, 32 | 34, 54, 87 | **missed** |
| a running actor, p50 above the warm time | 5 | 4.1, 6.0, 6.8 | 6.4, 7.5, 7.8 | **missed** |
| pause, p99 | 300 | 66, 95, 98 | 68, 89, 89 | met |
| pause with `--scatter` or `--node`, p99 | 300 | 231 to 471 | 121 to 251 | met |
| stored, MiB | 7.15 | 6.6; `--scatter` 6.7 | 6.4; `--scatter` 6.6 | met |
| stored with `--node`, MiB | 7.15 | 24 | 24 | **missed** |
| fetched, MiB | 53 | 44; `--scatter` 175 | 44; `--scatter` 49 | met |
| fetched with `--node`, MiB | 53 | 195 | 82 | **missed** |
| a large actor's wake p50 over a small one's (`--scale 1,4`, two actors) | 1.2 | | 1.29, 1.25, 1.19 | **missed** in two runs |
| a large actor's pause p50 over a small one's | 1.2 | | 1.15, 1.18, 1.11 | met |
| times faster than [stock gVisor with whole images](peer-and-floor.md) | 5 | 4.8, 4.1, 3.1 | 6.1, 5.9, 5.3 (53b1b2c) | met |
| times fewer bytes stored than stock gVisor with whole images | 50 | 226, 231, 227 | not run again | met |

The bytes stored are a mean. In each run's last ten wakes from the store they were 8.3 to 8.5 MiB, and about 6 in its first ten.
With six actors and three wakes a second the variants are far worse: [a p99 of 1.0 to 1.4 s scattered, and 3.5 s or more for Node](heaps.md#where-it-stands).

## Crowds on one machine of 8 cores

    torpor bench storm --nodes 3 --workers 3 --per-worker 2 --rate 0.2 --scale 0.1 --store-rate 9 -- --node-memory 1GiB

| a saturated store | target | e56d0a8, one run | now | verdict |
|---|---|---|---|---|
| goodput, as a share of what the cap allows | 90% | 24% | 64%, 72%, 74% | **missed** |
| refusals that were late | none | | 0 of 1,363 | met |
| requests never served, of 305 | | 201 | 9, 1, 3 | |
| bystanders' p50 | | | 124, 89, 86 | |
| bystanders' p99 | | | 31,531, 7,064, 5,466 | |

    torpor bench packed --fault kill --per-worker 8 --scale 0.1 -- --node-memory 691MiB --node-cache 512MiB

That is the whole load of 16 workers, on as many actors as the disk holds: 128.

| a node is lost for 20 s | target | now | verdict |
|---|---|---|---|
| a node is killed: the worst wait of its actors | 6.5 s | 3.6, 4.3, 4.5 s | met |
| a node is killed: the other actors' p99 | 500 | 634, 510, 1,039 | **missed** |
| a node is stalled: the worst wait of its actors | 6.5 s | 2.7, 4.4, 0.8 s | met |
| a node is stalled: the other actors' p99 | 500 | 388, 217, 554 | **missed** in one run |

Up to three requests in a run were not served. The report prints only the first of them. Each time, that request was inside a guest of the lost node, and got `interrupted`.
Three to five actors were rolled back after a kill, and two to seven after a stall, and they reported it.
On 32 cores, with 160 actors, 2720b87 gave the other actors a p99 of 424 after a kill and 430 after a stall, in one run each.

## Separate machines

We used four machines of 8 cores, each with a store server and a node of 4 workers. Three of them also had a registry member, and a fifth machine ran the client.
Three such clusters ran side by side. Delay was added up to a round trip of 3 ms (we measured 3.1 to 4.4 when quiet), and **each link was capped at 75 MB/s** (we measured 75).
`--node-memory` held a fifth of the actors' data. "Before" is c760513, whose links had no cap and carried 190 MB/s or more, and whose nodes had a third more RAM.

| | target | before, with no cap | now | verdict |
|---|---|---|---|---|
| `packed` once repair has settled, p99 | 500 on such links, and 250 | 224, 226, 225 (p50 80) | 413, 320, 376 (p50 142, 151, 144) | met, but **not the 250** |
| `packed` once repair has settled: the worst of about 14 `remote` wakes | 500 | 251, 260, 235 | 629, 506, 564 | **missed** |
| `packed` straight after filling, p99 | 500 | | 575, 485, 531 (p50 211, 179, 206) | **missed** in two runs |
| `packed` straight after filling, with [gentle moves](repair.md#moving-packs-without-filling-the-link), p99 (a4abba1, four runs) | 500 | | 507, 356, 389, 387 (p50 140 to 174) | **missed** in one run |
| `packed` straight after filling, `remote` wakes alone | 500 | | 931, 834, 1,072 | **missed** |
| `packed`, settled or not: requests refused | none | none | none | met |
| `storm` straight after filling, bystanders' p99 | 500 | 251 (3d75296, one run) | 602, 558, 710 | **missed** |
| `storm`: when all requests had been served | within 10 s of its end | | by its end | met |
| `thrash`: goodput at twice the capacity | 90% of its peak | | 97%, 100%, 100% | met |
| `thrash`: time spent saving, in the worst step | 5% | | 18%, 19%, 19% | **missed** |
| `full` from the store, p99 | 500 | 326, 436, 417 | 505, 515, 478 (p50 358, 391, 342) | **missed** in two runs |
| `full`, moved within its group, p99 | 500 | 354, 365, 417 | 475, 646, 546 (p50 366, 386, 368) | **missed** in two runs |
| `full`, moved outside its group, p50 | | 793, 788, 803 | 2,032, 1,801, 2,140 (p99 3,107, 2,446, 2,753) | |
| `full`, moved outside its group, as a multiple of the floor | 1.5 | 4.1 to 6.9 | 4.3, 4.4, 4.9 | **missed** |
| `full`, pause p99 in the phase that wakes from the store | 300 | 208, 362, 348 | 729, 818, 842 | **missed** |
| wakes a second for each core, at a p99 of 500 | 2 | under 1.3 | about 1.0 (9514137, [small-wakes](small-wakes.md#where-that-leaves-us)) | **missed** |

We ran `packed` straight after filling first, as the benchmark does by itself. The settled runs came later, to test the reason given below:
`--climb 0.1 --step 170s` puts three minutes of light load before the run. `full` had six actors and `--wakes 100 --rate 1.5`, and a loop evicted the store's files from the
page cache twice a second. While `full` measured its floor, repair logged that "every copy of a pack is damaged". Those were the random objects with which it measures the floor, which are not packs.

`thrash` peaked at 14 or 15 answers a second, where its workers could serve 32, and four requests in ten were never served. Late in each run the store servers found their disks full,
so saves failed and were tried again. Nothing was rolled back. On one machine with no cap, 2720b87 spent 1.7% of its time saving, and its goodput was 94%, 91% and 85%.

On one quiet machine of 32 cores, c44d023 gave `packed --scale 0.1` a p99 of 221, and 257 at worst for `remote`, in one short run.

## Why the misses

- **Repair takes a slow link from the wakes.** Filling the actors saturates the capped links, and a round trip rises to 50 ms, and at times past 300.
  Nodes then take a server for silent, and put packs on the next server. That happened 540 to 630 times on each of the three nodes that we asked after `storm`. Repair moves those packs back,
  at up to 64 MiB/s of reads and writes a node. So all through the load each machine sent about 38 MB/s, where its saves need about 5, and a round trip took about 11 ms, and 40 at p90.
  Repair gave way to its own node's wakes, but not to the queue that it made for others. Since a4abba1 it moves such packs gently; **only one row here is from after that.**
- **`packed`, settled.** The guest and its restore take about 77 ms of a request. The queue, the lease and the routers take about 78, against 26 to 29 on one machine: the difference is the network.
- **From disk, and the goal of 200.** A wake makes some 140 reads, one after another, of places that no history predicts, and about 60 ms pass before its request begins. See [one-wake](one-wake.md).
- **From RAM, and running.** A running actor's own p99 was 24 to 39 ms above its warm time on these machines. The registry's write takes 2.7 ms of the 5 that the target allows.
- **Four times the size.** The larger actor has more inodes and folders, so its request makes 175 reads against 77.
- **Scattered pages.** A fifth of a request's pages are new, which is 1,200 faults in a row. **Node.js** has 540 faults, and 110 to 160 ms of work of its own. V8 touches 61 MiB and
  changes 22, so no pager can meet the targets for bytes. See [heaps](heaps.md), which also explains a crash of Node.js that is now mended.
- **A wake outside the group** brings 44 MiB over the link, where the floor counts 26.7. Nor does the floor count the 140 round trips, which wait behind the prefetch and other actors' bytes.
  One actor alone took [2.5 to 2.8 times the floor](one-wake.md#the-other-targets).
- **A pause** sends two copies of 6.4 MiB over the capped link, which takes 180 ms at 75 MB/s, and other wakes' round trips wait behind it.
  The first of `full`'s phases also met repair. **`thrash`** sends two copies of 6 MiB for each answer, and the links were nearly full.
- **Wakes for each core.** A small wake costs 350 ms of CPU time, and more as the machine fills. There is no one large item: see [small-wakes](small-wakes.md).
- **A saturated store.** Wakes are now [admitted by bytes](admission.md), and the link was 92 to 94% busy. But protocols take an eighth of it, and half of a small actor's
  bytes are still faults, for which it keeps its worker for 5 s. Bystanders wait behind those.
- **The other actors, when a node is lost.** All four nodes share 8 cores, and the p99 outside the fault was already 387 to 686. The other actors' p99 is the second worst of about 110 requests.

## An old actor

We ran `torpor bench full --tiers store --actors 1 --wakes 5000 --rate 0` on 8 cores, and compared the first 500 cycles with the last 500. The target is that the last cost at most 1.25 times as much.

| commit | wake p50: first, last, and their ratio | reads: first, last |
|---|---|---|
| 60a14dd | 204, 269: **1.32** | 542, 569 |
| 2720b87 | 190, 195: 1.03 | 519, 540 |
| 2720b87 | 281, 203: 0.72 | 516, 545 |

We first blamed the 1.32 on the actor's age, and suspected that the state of gVisor's kernel had grown. But that state stayed at 69 kB, and a young actor on the same machine then took 302 ms.
The machines drift by more than the target allows, so the reads are the better evidence.

One copy of the store was then 1.99 times the actor's data, against a target of 2. With [a lower limit](compaction.md) it is 1.84, in one run on a folder.
On store servers, garbage that awaits a vacuum can add a fifth to that, which we have not measured.

## Faults on separate machines

`torpor verify load` drove four machines for 300 s, with collection, scrubbing and repair running with hardly a rest. Eight faults struck live work: a loss of power,
a pause of 20 s, a partition, a one-way partition, a clock an hour ahead, a loss of power with a return on wiped disks, a loss of
power everywhere 17 s into the repair of the wiped machine, and one more.

| commit | operations | answers | rollbacks | broken promises | slowest failover |
|---|---|---|---|---|---|
| c760513 | 8,814 | 4,286 | 63 | 0 | 6.2 s |
| 2720b87 | 8,727 | 4,126 | 51 | 0 | 4.9 s |

Afterwards `torpor store check` found three good copies of everything. The baseline passed a similar run, without the wiped disks.

## After security and the SDK

These runs were all on one virtual machine of 32 AMD cores that ran nothing else. The old and the new code ran alternately, and "old" is 1d2e910, from before encryption and the other changes.
The target is that a wake's p99 rises by at most 10%. "Waited" is how long the machine's processors waited for their host in the whole run.

    torpor bench full --tiers store --wakes 200 --actors 3

| | old | 3bd69d1 | |
|---|---|---|---|
| p99 | 252, 232, 256 | 286, 268, 255 | **missed** by the worst, up 12%. The median is up 6% |
| p50 | 216, 198, 226 | 243, 232, 212 | |
| queue, lease and restore, mean | 46, 43, 48 | 50, 49, 46 | |
| time inside the actor, mean | 169, 155, 176 | 190, 180, 165 | |
| CPU | 592, 543, 624 | 672, 637, 596 | |
| the first wake after filling, the worst of three | 487, 456, 405 | 503, 520, 514 | slower in every pair, and now **over 500** |
| waited, s | 0.6, 0.3, 0.4 | 0.6, 0.6, 0.4 | |

Three runs cannot settle a difference of this size: the old code's own p99 spreads by 10%, and [earlier runs](encryption.md#the-cost) on a busier host had 254 to 361.
Reads (340) and bytes (44 MiB) did not change. The rise is in the time inside the actor, where it waits for its pages, and decrypting them takes 11 ms of CPU time.
That is our guess at the cause, which we have not tested. It is too little to explain the first wakes, whose time inside the actor rose from 420, 359, 337 to 441, 459, 452.

We ran three more pairs, on df1809c, to settle the question. They did not settle it, because that machine's host was busy. The new code won each pair, and both versions went over 500 in some runs.

| | old | df1809c |
|---|---|---|
| p99 | 537, 725, 472 | 452, 603, 374 |
| p50 | 275, 420, 304 | 255, 332, 283 |
| CPU | 761, 919, 786 | 700, 854, 763 |
| the first wake, the worst of three | 784, 562, 669 | 543, 724, 782 |
| waited, s | 3, 84, 51 | 18, 81, 46 |

    torpor bench packed --nodes 4 --per-worker 8 --scale 0.1 --no-hold --rate 1 --duration 40s

| about 540 requests a run | old | 26ebdcc | |
|---|---|---|---|
| p99 | 438, 304, 322 | 470, 333, 321 | met: the worst is up 7%, and the median 3% |
| p50 | 186, 187, 173 | 202, 187, 156 | |
| `remote` wakes alone, the worst of 37 to 82 | 538, 329, 383 | 573, 376, 431 | up 7 to 14% |
| CPU | 545, 533, 506 | 560, 558, 486 | |
| waited, s (the new runs include the next benchmark) | 16.4, 2.2, 1.8 | 4.4, 4.2, 6.6 | |

    make bench-e2b E2B_BENCH='--rounds 12 --wakes 100'

| 26ebdcc, through E2B's SDK | p50 | p99, against a target of 500 | verdict |
|---|---|---|---|
| a create and a command, 20 at once (240 a run) | 239, 225, 226 | 300, 281, 316 | met |
| a create with `envs` and a command | 249, 240, 252 | 299, 289, 311 | met |
| `echo` in a workspace asleep in memory (100 a run, one at a time) | 57, 50, 54 | 74, 69, 75 | met |
| `echo` in a workspace asleep on disk | 108, 97, 107 | 133, 112, 137 | met |
| `echo` in a workspace asleep in the store | 106, 97, 106 | 130, 117, 134 | met |
| `git status` in a workspace asleep in memory | 118, 113, 107 | 206, 160, 203 | met |
| `git status` in a workspace asleep on disk | 184, 177, 170 | 234, 233, 211 | met |
| `git status` in a workspace asleep in the store | 180, 144, 166 | 216, 188, 206 | met |

That cluster was three nodes of 24 workers, with no network between them. [On four machines](e2b-speed.md#four-machines) the creates **missed** the target in some runs, and on one machine of 8 cores they **missed** it.
[base](base.md) has `git status`, `tar x` and Node against the host.

## Wrong guesses

- We took a run that stalled in `packed` for a livelock in the scheduler. In fact the disk was full, and every node was rightly refusing to drop
  what it could not save. The nodes' caches had filled it. A cache now gives way when its disk is short of room.
- We thought that our machines' links carried 75 MB/s by themselves. These carried 160 to 250, so the earlier figures for separate machines were too good.
