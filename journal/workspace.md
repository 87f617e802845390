# A real coding workspace: the results

2027-01-05. Status: a record of measurements. Most of the targets for a p99 were missed. [crowd-tail](crowd-tail.md) has newer figures for the crowd, and for `full --node` from `disk`.

We measured each [target for a real workspace](targets.md#a-real-coding-workspace) on machines of 8 cores, in turn with commit 9f51070.
The median wake of a workspace now meets its target from `disk` and from the store, in every run of all three kinds. No answer was wrong.
The crowd missed its targets, on one machine and on four, and so did `full` and `packed`. `full --node` from `disk` has a worse tail than before. The machines' hosts were busy at times.

    make build rootfs workspace-rootfs && sudo bin/torpor bench workspace --tiers store,disk -- --deny-egress 0.0.0.0/0

## How we measured

*Old* is the product of commit 9f51070 with today's benchmark. *New* is commit 2ac7410. Their runs alternated on one machine, and every run that ended is here.

The machines, A to I, are virtual ones with 8 AMD cores, 32 GiB of RAM and 22 GiB of free disk. Nothing else ran in them, **but their hosts were shared, and not quiet.**
In the worst minutes a host took a quarter of a machine's processor time, and H lost more than a tenth in many minutes. The same warm tool took two or three times as long in some runs as in others.
So a difference of less than a factor of two between two single runs shows little. An added time is also wrong by however much the machine's speed changed after the warm times were taken.

| command | after `sudo bin/torpor bench`, and before `-- --deny-egress 0.0.0.0/0`, unless it is whole | requests in a run |
|---|---|---|
| 1 | `workspace --crowd --keep crowd.json --prefetch 0,1s --duration 2m`, on [a running cluster](../internal/lab/bench/README.md#the-crowd-on-a-running-cluster) whose nodes deny egress | about 190 in each phase |
| 2 | `workspace --kinds KIND --tiers store,disk --wakes 40` | 40 in each tier, so the p99 is the worst. A warm time is the median of 3 |
| 3 | `go test ./test/files -run '^$' -bench 'RestoreWithWatches/^10000$' -benchtime 15x`. We copied this benchmark to the old code | 15 |
| 4 | `full --node --tiers store --wakes 240` | 240 |
| 5 | `full --scatter --tiers store --wakes 200` | 200 |
| 6 | `full --tiers store,disk --wakes 150`, and on G with `--tiers disk` | 150 in each tier |
| 7 | [`python3 journal/workspace/costs.py CLUSTER_DIR KIND`](workspace/costs.py), beside `torpor up --workers 4 --node-memory 10GiB` | 18 in each tier, or 15 for C++ |
| 8 | `packed --no-hold --per-worker 8 --scale 0.1 --climb 0.375,0.5,0.625,0.75,1 --step 20s --duration 5s` | 120 to 240 in each step |

## Every target

Times are in ms, and a cell lists its runs in order. For a workspace's wakes they are added times. CPU time is that above the warm call.
A target is met only if every run met it. A target that is a ratio is judged on each pair of runs. Rows with no target are there for comparison.

| what | target | old | new | worst of new | result | machine | command |
|---|---|---|---|---|---|---|---|
| **crowd,** 1 node of 4 workers, no hints, p50 | under 50 | not run | 31; 69; 67 | 69 | **missed** in 2 of 3 | 32 cores | see [crowd](crowd.md) |
| **crowd,** 1 node of 4 workers, no hints, p99 | under 500 | not run | 690; 1,225; 1,449 | 1,449 | **missed** | 32 cores | see [crowd](crowd.md) |
| **crowd,** 1 node of 4 workers, with `prefetch`, p99 | under 150 | not run | 624; 1,970; 1,673 | 1,970 | **missed** | 32 cores | see [crowd](crowd.md) |
| **crowd,** 4 nodes of 1 worker, no hints, p50 | under 50 | not run | 147; 171; 136 | 171 | **missed** | A to D | 1 |
| **crowd,** 4 nodes of 1 worker, no hints, p99 | under 500 | not run | 1,817; 3,253; 1,700 | 3,253 | **missed** | A to D | 1 |
| **crowd,** 4 nodes of 1 worker, with `prefetch`, p99 | under 150 | not run | 3,799; 4,195; 2,464 | 4,195 | **missed** | A to D | 1 |
| **crowd,** 2 nodes of 2 workers, no hints, p50 | under 50 | not run | 149; 108 | 149 | **missed** | A to D | 1 |
| **crowd,** 2 nodes of 2 workers, no hints, p99 | under 500 | not run | 2,380; 2,031 | 2,380 | **missed** | A to D | 1 |
| **crowd,** 2 nodes of 2 workers, with `prefetch`, p99 | under 150 | not run | 1,730; 3,031 | 3,031 | **missed** | A to D | 1 |
| TypeScript from `disk`, p50 | under 250 | 610; 506; 607 | 149; 60; 201 | 201 | met | E | 2 |
| TypeScript from `disk`, p99 | under 500 | 1,792; 1,731; 3,498 | 1,255; 360; 3,996 | 3,996 | **missed** in 2 of 3 | E | 2 |
| TypeScript from `disk`, MiB of RAM held | at most 100 | 0; 0; 0 | 65; 60; 65 | 65 | met | E | 2 |
| Python from `disk`, p50 | under 250 | 521; 489; 474 | 39; 90; 63 | 90 | met | F | 2 |
| Python from `disk`, p99 | under 500 | 1,304; 1,163; 1,969 | 227; 466; 329 | 466 | met | F | 2 |
| Python from `disk`, MiB of RAM held | at most 100 | 0; 0; 0 | 39; 40; 40 | 40 | met | F | 2 |
| C++ from `disk`, p50 | under 250 | 920; 412; 377 | 14; 37; 23 | 37 | met | G | 2 |
| C++ from `disk`, p99 | under 500 | 2,078; 2,115; 1,930 | 123; 143; 133 | 143 | met | G | 2 |
| C++ from `disk`, MiB of RAM held | at most 100 | 0; 0; 0 | 26; 25; 26 | 26 | met | G | 2 |
| TypeScript from the store, p50 | under 300 | 487; 604; 522 | 153; 136; 215 | 215 | met | E | 2 |
| TypeScript from the store, p90 | under 500 | 1,436; 1,691; 855 | 631; 520; 688 | 688 | **missed** | E | 2 |
| TypeScript from the store, p99 (a goal) | under 500 | 1,980; 2,403; 1,742 | 919; 684; 1,256 | 1,256 | **missed** | E | 2 |
| Python from the store, p50 | under 300 | 397; 391; 956 | 121; 142; 182 | 182 | met | F | 2 |
| Python from the store, p90 | under 500 | 901; 988; 1,894 | 257; 346; 438 | 438 | met | F | 2 |
| Python from the store, p99 (a goal) | under 500 | 1,243; 1,133; 2,133 | 336; 656; 599 | 656 | **missed** in 2 of 3 | F | 2 |
| C++ from the store, p50 | under 300 | 592; 212; 272 | 77; 103; 80 | 103 | met | G | 2 |
| C++ from the store, p90 | under 500 | 1,481; 691; 609 | 222; 152; 152 | 222 | met | G | 2 |
| C++ from the store, p99 (a goal) | under 500 | 3,904; 1,167; 896 | 281; 199; 199 | 281 | met | G | 2 |
| a restore with 10,000 watched files, median of 15 | under 80 | 607; 605; 596 | 99; 84; 82 | 99 | **missed** | F | 3 |
| `full --node` from the store, p50 |  | 737; 840; 1,185 | 1,235; 654; 2,206 | 2,206 |  | I | 4 |
| `full --node` from the store, p99 | under 500 | 2,077; 999; 5,826 | 2,980; 1,680; 4,414 | 4,414 | **missed** | I | 4 |
| `full --node` from the store, 1,000 wakes, p99 | under 500 | not run | 53,391 | 53,391 | **missed** | I | 4 |
| `full --scatter` from the store, p50 |  | 3,534; 508; 521 | 665; 569; 314 | 665 |  | E | 5 |
| `full --scatter` from the store, p99 | under 500 | 8,254; 622; 901 | 1,356; 811; 464 | 1,356 | **missed** in 2 of 3 | E | 5 |
| `full` from the store, p50 |  | 286; 303; 592 | 343; 262; 256 | 343 |  | H | 6 |
| `full` from the store, p99 | under 200 | 643; 509; 827 | 775; 423; 352 | 775 | **missed** | H | 6 |
| `full` from `disk`, p50 |  | 317; 333; 290 | 478; 453; 211 | 478 |  | H | 6 |
| `full` from `disk`, p99 | under 150 | 777; 585; 470 | 666; 575; 279 | 666 | **missed** | H | 6 |
| `full` from `disk` on another machine, p50 |  | 318 | 193 | 193 |  | G | 6 |
| `full` from `disk` on another machine, p99 | under 150 | 445 | 255 | 255 | **missed** | G | 6 |
| `full` from `disk` at commit c3a6764, p50 |  | not run | 111; 151; 170 | 170 |  | E; G; H | 6 |
| `full` from `disk` at commit c3a6764, p99 | under 150 | not run | 149; 220; 237 | 237 | **missed** in 2 of 3 | E; G; H | 6 |
| CPU time of a TypeScript cycle from `disk` | half of old | 2,693; 3,594; 4,225 | 1,390; 2,273; 1,801 | 0.63 of old | **missed** in 2 of 3 | F | 7 |
| CPU time of a TypeScript cycle from the store | half of old | 3,689; 4,889; 3,877 | 1,669; 2,560; 1,764 | 0.52 of old | **missed** in 1 of 3 | F | 7 |
| CPU time of a Python cycle from `disk` | half of old | 1,571 | 885 | 0.56 of old | **missed** | F | 7 |
| CPU time of a Python cycle from the store | half of old | 1,825 | 1,013 | 0.56 of old | **missed** | F | 7 |
| CPU time of a C++ cycle from `disk` | half of old | 824 | 305 | 0.37 of old | met | F | 7 |
| CPU time of a C++ cycle from the store | half of old | 922 | 385 | 0.42 of old | met | F | 7 |
| `packed --no-hold`, wakes a second for each core | 2 | none; none; none | 0.69; none; 0.92 | none | **missed** | G | 8 |
| `packed --no-hold`, p99 at the first step, which is about 0.7 |  | 757; 511; 864 | 383; 586; 571 | 586 |  | G | 8 |
| `git status`, awake, TypeScript | two thirds of old | 66; 87; 83 | 35; 36; 54 | 0.65 of old | met | E | 2 |
| `rg`, awake, TypeScript | two thirds of old | 158; 214; 198 | 113; 107; 161 | 0.81 of old | **missed** in 2 of 3 | E | 2 |
| `git status`, awake, Python | two thirds of old | 79; 74; 93 | 35; 38; 61 | 0.66 of old | met | F | 2 |
| `rg`, awake, Python | two thirds of old | 134; 132; 160 | 75; 84; 115 | 0.72 of old | **missed** in 1 of 3 | F | 2 |
| `git status`, awake, C++ | two thirds of old | 227; 84; 100 | 92; 43; 50 | 0.52 of old | met | G | 2 |
| `rg`, awake, C++ | two thirds of old | 437; 223; 239 | 231; 141; 168 | 0.70 of old | **missed** in 1 of 3 | G | 2 |
| `gcc`, awake, C++ | two thirds of old | 498; 232; 236 | 254; 132; 170 | 0.72 of old | **missed** in 1 of 3 | G | 2 |

[crowd](crowd.md) has the crowd on one machine. We did not run the crowd with the old code here.

We also have one earlier run of 24 wakes on a quiet machine of 32 cores. Each cell is the added p50, p90 and worst:

| workspace | from | commit 9f51070 | commit e00662b |
|---|---|---|---|
| TypeScript | the store | 700 / 1,394 / 2,259 | 200 / 758 / 980 |
| C++ | the store | 379 / 874 / 1,030 | 87 / 193 / 213 |
| TypeScript | `disk` | 370 / 1,733 / 2,050 | 2 / 233 / 325 |
| C++ | `disk` | 384 / 796 / 2,735 | 52 / 207 / 277 |

## The crowd on four machines

All runs used one filling of 108 workspaces. Each machine had a store server, A to C had the registry, and D ran the benchmark too. The least round trip between them was 2 ms.
In the first three runs each machine had a node of **one worker,** with `--node-memory 11496MiB`. In the later runs only A and C had a node, with two workers and twice that RAM.
The disks had room for only `--node-cache 6GiB`, where the guide asks for 12.

| run | nodes, of workers | hint | requests | p50 | p90 | p99 | worst | p99 of the waits behind others | p99 of all but those waits | p50 if it was still running | wakes from the store |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 4 of 1 | none | 181 | 147 | 763 | 1,817 | 2,037 | 810 | 1,678 | 44 | 9 |
| 1 | 4 of 1 | 1 s | 196 | 187 | 1,233 | 3,799 | 4,852 | 1,691 | 3,751 | 69 | 21 |
| 2 | 4 of 1 | none | 205 | 171 | 1,298 | 3,253 | 4,952 | 1,369 | 2,271 | 27 | 16 |
| 2 | 4 of 1 | 1 s | 189 | 148 | 978 | 4,195 | 4,498 | 1,082 | 4,195 | 95 | 13 |
| 3 | 4 of 1 | none | 190 | 136 | 799 | 1,700 | 2,191 | 878 | 1,655 | 37 | 10 |
| 3 | 4 of 1 | 1 s | 199 | 124 | 1,017 | 2,464 | 2,546 | 1,378 | 2,464 | 58 | 18 |
| 4 | 2 of 2 | none | 171 | 149 | 717 | 2,380 | 2,996 | 650 | 2,346 | 103 | 0 |
| 4 | 2 of 2 | 1 s | 197 | 141 | 474 | 1,730 | 3,483 | 480 | 1,730 | 96 | 0 |
| 5 | 2 of 2 | none | 180 | 108 | 508 | 2,031 | 2,374 | 386 | 2,031 | 37 | 1 |
| 5 | 2 of 2 | 1 s | 184 | 142 | 957 | 3,031 | 3,165 | 953 | 3,031 | 89 | 4 |

**With one worker on a node, moves set much of the tail.** A request waits up to 1 s for a worker on the node that has its actor in RAM. Then it goes to another node, and wakes from packs.
In the first three runs, 87 of 1,160 requests woke from the store. Nearly all had queued for about a second, at least 72 were on another node than their actor's last request, and each added over 500 ms.
The report does not count that second among the waits behind others, though it is one. A hint does not help, because it fills the actor on the node that the request then leaves.

Another 53 requests added over 500 ms only because they waited behind others, and 94 did so for neither reason. Of those, 64 were test runs and edits, whose own spread [crowd](crowd.md) explains.

With two workers on a node, only 5 of 732 requests woke from the store, and the p99 was no better. Of the 87 that added over 500 ms, 36 were test runs, and 15 did so only because they waited behind others.
We had time for only two such runs.

A request to an actor that was still running should add nothing, and its p50 was 27 to 103 ms. So that much of the median is due to the machines and to the warm times, and not to a wake.

## The other misses

- **TypeScript's tail, and `full` from the store with or without `--scatter`.** [wakes-from-packs](wakes-from-packs.md) traces these to hundreds of small reads, one after another.
  [local-blocks](local-blocks.md) says why each read of a file still goes through FUSE. TypeScript's test run takes 2 to 4 s when warm, so a change in the machine's speed can add seconds to it.
  `full --scatter` followed the speed of its host, so its runs show no clear gain.
- **`full --node`** is more than one of these machines can serve at three wakes a second. A wake and its save take 1.4 to 2 s of CPU time, and the new code shows no gain.
  In the run of 1,000 wakes it served 2.6 a second, so the queue grew to the end. The benchmark does not count full collections. Going by [heaps](heaps.md), only that run was long enough to be likely to have them.
- **CPU time and `packed`.** [cycle-cpu](cycle-cpu.md) has the profiles. Here `packed` had four nodes, their store servers, the registry and the benchmark all on eight cores, and a request took 420 to 560 ms of CPU time.
  *None* means that no step had a p99 under 500 ms. The third new run missed at its first step, and met the limit at its second.
- **`rg` and `gcc`** are near two thirds, on one side or the other. [awake](awake.md) has a more careful comparison, and says what is left.
- **Watched files** take a seventh of their old time, and miss by 2 to 19 ms. The best restore of each run took 71 to 79 ms. See [watched-files](watched-files.md).

### `full` from `disk`

| benchmark | code | requests | p50 | p99 | worst | pause, p50 |
|---|---|---|---|---|---|---|
| `full`, on H | old | 150 | 317; 333; 290 | 777; 585; 470 | 800; 590; 483 | 89; 95; 82 |
| `full`, on H | new | 150 | 478; 453; 211 | 666; 575; 279 | 719; 577; 288 | 222; 191; 151 |
| `full`, on G | old | 150 | 318 | 445 | 523 | 87 |
| `full`, on G | new | 150 | 193 | 255 | 279 | 128 |
| `full --actors 1 --rate 0`, on G | old | 100 | 225 | 303 | 310 | 55 |
| `full --actors 1 --rate 0`, on G | new | 100 | 204 | 286 | 288 | 132 |
| `full --node`, on I | old | 200 | 5,531 | 8,604 | 8,945 | 267 |
| `full --node`, on I | new | 200 | 2,298 | 25,841 | 26,119 | 833 |
| `full`, on E | c3a6764 | 150 | 111 | 149 | 152 | 88 |
| `full`, on G | c3a6764 | 150 | 151 | 220 | 249 | 110 |
| `full`, on H | c3a6764 | 150 | 170 | 237 | 237 | 126 |
| `full --node`, on F | c3a6764 | 200 | 4,975 | 19,795 | 21,016 | 845 |
| `full --node`, on I | c3a6764 | 200 | 1,253 | 12,055 | 12,481 | 646 |

**These runs found a fault.** In the first two pairs on H the new code was slower than the old, and slower than its own wakes from the store. Its wakes doubled in length at about the 24th,
and the node made 35 and 21 fills for requests that it expected. The other runs of `full` had at most two. Commit c3a6764 lets a guest sleep for a second before such a fill.
Its five runs had no fill. They came last, with no old run after them, and the hosts were quiet then.

For a while we wrongly blamed the host alone, which took 23% and 19% of the processor time in the two slow runs. But in their first eight seconds it took only 8% and 3%.

**From `disk`, the worst wakes of `full --node` are longer than before,** and c3a6764 does not mend that. Every run fell behind three wakes a second, so these times are mostly a queue.
The new code begins quicker, and falls far behind after about 100 wakes, or 150 in one run. Its pause takes two or three times as long as the old one, and a cycle takes 2.2 to 2.5 s of CPU time against 2.0.
These runs cannot say whether [the new rule for streaming](cycle-cpu.md) or the writing of the image is the cause.

## What the gains cost

| workspace | put back in | pause p50, old | pause p50, new | MiB written in a cycle, old | MiB written in a cycle, new |
|---|---|---|---|---|---|
| TypeScript | `disk` | 184; 253; 216 | 359; 254; 447 | 6.9; 8.8; 7.7 | 17.2; 18.4; 19.0 |
| TypeScript | the store | 212; 271; 195 | 119; 136; 193 | 4.1; 5.0; 5.2 | 4.2; 4.4; 4.4 |
| Python | `disk` | 133; 147; 200 | 147; 181; 183 | 4.6 | 14.1 |
| Python | the store | 112; 115; 237 | 90; 105; 143 | 2.8 | 2.6 |
| C++ | `disk` | 99; 50; 48 | 102; 70; 75 | 1.3 | 4.4 |
| C++ | the store | 80; 50; 49 | 66; 57; 56 | 1.0 | 0.9 |

The bytes are all that the machine wrote to its disk, which includes one copy of the checkpoint. The old code kept no sandbox in the tier `disk`, so it held no RAM and no descriptors there.

| what a workspace costs on `disk` | TypeScript | Python | C++ |
|---|---|---|---|
| RAM, at most, in MiB | 65 | 40 | 26 |
| descriptors, from one count of the whole machine's | 4,800 | 3,640 | 240 |
| GB written in a day, if it is parked after each of 2,000 requests | 38 | 30 | 9 |
| GB written in a day by the old code, for 2,000 requests | 16 | 10 | 3 |

A pause to `disk` is longer for TypeScript, since it now writes an image too. [parking](parking.md) says what the RAM and the descriptors are for.

The lazy opening of watched files and the quicker tools have their own costs in [watched-files](watched-files.md) and [awake](awake.md). We did not measure those again.
