# Active actors go before a storm

2027-01-08. Status: in use.

A node served wakes by age, so an actor that was in use waited behind a whole storm of cold ones, for workers, RAM, processors and the link.
The active actors now go first, and a guest that computes for long yields its processor to the others. No rule leaves a worker idle unless the machine is strained and a storm is on.
Where processors were short, the bystanders' p99 fell from 548 to 424 ms. With the workers saturated it fell from 5.8 s to 951 ms, which still misses 500. So does a saturated store.

    patch -p1 < journal/storms/trials.patch && make build rootfs && sudo bash journal/storms/trials.sh    # on commit 77e0352a

[waiting.md](../docs/waiting.md#storms) has the rules. *Bystanders* are the actors that were active before the storm.

## Which actors are a storm's

| option | verdict |
|---|---|
| Those with few requests in their lives | A real storm is of old actors, which all return at nine o'clock |
| Those that are not in the node's RAM | Two in five of the bystanders' requests are wakes from the disk |
| Those that are not in the node's cache | A bystander that has moved, or whose node was lost, would count too |
| **Those that never ran, slept for an hour, or are unknown to their own last node** | Chosen. The timeline has the time already. The router carries the last node's verdict to the next node that it tries |

We did not push a dormant waiter back by a fixed time, since a queue longer than that time puts it in front again. Nor did we keep workers free for the bystanders, which costs goodput.
The simulator marks no actor as dormant, so its storms are still served by age.

## What each change gains

`torpor bench storm` has a hundred bystanders' requests at its peak, and hosts differ by more than our changes. So [trials.patch](storms/trials.patch) replays the first seconds of a storm on one cluster,
with the variants in turn and the same traffic for each. Actors have 8 MiB, and nodes 2 GiB. The machine had 32 virtual cores, and ran nothing else. Times are in ms. These trials check no answers.

### Processors are short

Four nodes ran side by side, each alone on 8 cores with 12 workers, as in [the full count](full-count.md). Each had 4.3 requests a second, and a storm of 2.9. A row has 720 and 480 requests.

| variant | bystanders' mean | p90 | p99 | the storm's mean | p99 |
|---|---|---|---|---|---|
| before | 221 | 357 | 548 | 233 | 528 |
| the rules for a storm | 200 | 322 | 449 | 212 | 474 |
| **the rules, and long guests yield** | **181** | **296** | **424** | **196** | **425** |
| the rules, and the guests weigh as much as the servers | 220 | 359 | 511 | 237 | 558 |
| the rules, that weight, and long guests yield | 188 | 309 | 431 | 201 | 425 |

The means of the first three rows were in that order on each of the four nodes. The trials took the machine as strained throughout, since the kernel's counts cover all 32 cores.
So they do not test that signal, nor do they tell the bound on restores from the saves that are put off.

An earlier set ran on a host that took away a sixth of the time, so that the cores were saturated. With 7.2 requests a second and a storm of 5.5, the bystanders' mean fell from 984 to 609,
and **the storm's rose from 983 to 1,702.** That is the price. In that set yielding alone gave 444 against 499 on one node, and 1,392 against 984 on the other, so we nearly dropped it.

### Workers are short

Four nodes of two workers shared 16 cores of that busy host. They had 3.2 requests a second, and a storm of 16 for 8 s, eight times over. No guest yielded, and restores had no bound.

| variant | bystanders' p50 | p90 | p99 | mean queue | the storm's p50 | p99 |
|---|---|---|---|---|---|---|
| before | 965 | 2,907 | 5,837 | 753 | 1,040 | 5,786 |
| active actors go first | 221 | 520 | 951 | 27 | 1,560 | 8,089 |

What is left of the bystanders' time is mostly in their guests, on cores that were short too.

### The store is saturated

    torpor bench storm --nodes 3 --workers 3 --per-worker 2 --rate 0.2 --scale 0.05 --duration 50s --store-rate 14 -- --node-memory 1GiB

[Admission](admission.md) gives cold wakes half of the workers while the link is slow. Time slices, which came later, had undone that: a preempted wake no longer counted, so each slice let another in.
They filled the RAM, and each spent 10 to 18 s on its faults. They now count. Each row is one run on six busy cores, where a bystander took about 300 ms before the storm.

| variant | bystanders' p50 | p90 | p99 | goodput | link busy |
|---|---|---|---|---|---|
| active actors go first | 840 | 2,411 | 3,863 | 62% | 93% |
| and preempted wakes count, and long guests yield | 406 | 1,019 | 2,771 | 63% | 86% |

**Both targets are missed.** A bystander that faults shares the link with the storm's faults, and a node takes about two seconds to learn that the link is slow.
The worst bystander moved to another node in those seconds. [Admission](admission.md#why-it-is-not-90) says where the goodput goes.

## The finished code against 444f6270

[figures.sh](storms/figures.sh) ran both side by side, each on 8 cores of a quiet machine, with the ordinary benchmark, which checks every answer. A cell lists its runs.

| storm | build | bystanders' p50 | their p99 | the storm's p99 | its last answer, s | goodput |
|---|---|---|---|---|---|---|
| 40 wakes in 4 s on four workers, beside 32 requests | 444f6270 | 9,729; 620 | 13,458; 1,664 | 13,403; 1,710 | 18.0; 7.2 | |
| 40 wakes in 4 s on four workers, beside 32 requests | 1f8e219e | 1,437; 174 | **4,335; 315** | 8,032; 3,741 | 12.0; 8.9 | |
| the capped store above | 444f6270 | 397 | 1,658 | 32,208 | 61.6 | 68% |
| the capped store above | 1f8e219e | 237 | **1,380** | 30,160 | 59.1 | **65%** |

The first run was slow for both builds, and we did not find out why. In the second the storm took 6.9 s in place of 5.2, so the bystanders' gain cost it a quarter of its goodput.

## Too few fills in a starved scenario

The starved `crash-in-move` failed once: its nodes finished 11 fills in 90 s, of the 16 that it needs. We suspected these rules, and printed each node's table once a second.
There was a storm only while the actors booted. After that, requests had the RAM that the hints needed. In 66 s at a load of 330, d2626a80 finished 2 fills, this code none, and this code without the rules 3.

The tables did lead us to two flaws, which are mended. The RAM that a storm leaves free could keep out a wake for which no busy actor would make way.
And a dormant wake could be passed over again and again while actors took turns in RAM. Neither mend gives hints more room, so that scenario can still fail on a swamped machine.

## What lost

| option | result |
|---|---|
| A long guest gets a twentieth of the weight, and not the idle class | Means of 519 against 499, and 863 against 984, on the busy host. A weight does not let a waking thread preempt at once |
| The servers' threads ask the kernel for slices of 0.3 ms | Means of 524 against 499, and 1,025 against 984 |
| The guests together weigh 100 threads, and not one | It was slower, as the first table shows. We had guessed that saves starved the guests. But a guest mostly waits for the node, which serves its faults |
