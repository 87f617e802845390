# Figures of earlier commits

2027-01-10. Status: a record.

The page of benchmarks had grown to figures of 20 commits, by two rules of measuring. It now has [those of the newest code](../docs/benchmarks.md), and this entry keeps what it said before.

    git show 2b737610:docs/benchmarks.md

Unless a section says otherwise, the machine was virtual, with 32 cores (AMD EPYC) and 128 GiB, and ran nothing else. Its host was shared.
Times are in ms, and several figures in a cell are several runs. Commits in one table ran in turn. No answer was wrong in any run.
Only [the baseline](#the-baseline) was measured by these rules. In the other sections, holds went by the clock, added times were against a median from minutes before, and some p99s are of few requests.
Two older commits serve as baselines: d3ad3e5 is the first version that worked, and 2e0e3233 the last of format 4.
[The journal](final-figures.md) says what these runs do not show, and what is not measured.

## The baseline

Each benchmark ran alone. No answer was wrong, and every run ended by comparing every byte. [The journal](last-figures-of-format-10.md) has every run, beside an older build's for the crowds.

    make build rootfs
    sudo journal/true-benchmarks/run.sh 'full --tiers store,store,store'    # or with --scatter; --node had one phase
    sudo taskset -c 0-7 journal/true-benchmarks/run.sh 'thrash --short'
    sudo journal/true-benchmarks/run.sh 'storm --short' 'packed --short --rate 0.8 --duration 52s'

These are of 11993932. A row's figures are phases of 300 wakes, one after another, of the same six actors. No other build ran in turn with them.

| from the store | p50 | p99 | the floor's p99 | CPU time for a request | MiB fetched |
|---|---|---|---|---|---|
| `full` | 195, 209, 214 | **270, 266, 248** | 69, 72, 72 | 540, 579, 580 | 42 |
| `full --scatter` | 380, 550, 767 | **671, 724, 936** | 93, 98, 101 | 1,926, 2,341, 3,014 | 476 to 534 |
| `full --node` | 480 | **1,413** | 537 | 2,896 | 481 |

**`--scatter` grows slower as its actors age,** and had not levelled off after 150 wakes of each.

`thrash` and `storm` are of 1dbbf9c6, and `packed` is of d9cdd248.

| workload | requests in a run | p50 | p99 | the floor's p99 |
|---|---|---|---|---|
| `thrash` at 75% | 300 | 140, 115, 112 | **193, 138, 135** | 18, 21, 18 |
| `thrash` at 90% | 300 | 133, 113, 115 | **213, 150, 148** | 18, 21, 18 |
| `thrash`, first wakes | 120 | 145, 147, 144 | the worst were 237, 182, 205 | 18, 21, 18 |
| `packed`, at twice its rate | 332 to 336 | 159, 151, 1,311\* | **431, 273, 6,595\*** | 158, 10, 210 |
| `storm`, the bystanders | 190, 191 | 141, 137 | **275,** of both runs | 15 |
| `storm`, the storm | 80 | 172, 162 | the worst were 399, 353 | 15, 14 |

In the run with a star, the host took 31% of the processors' time. At 150%, `thrash` had 90%, 102% and 100% of its floor's goodput.

These workloads were last measured at 6c364da6, in [two runs that shared the machine](baseline-of-format-9.md). One with a star was spoiled. `forks` has not run on a quiet machine.

| workload | requests in a run | p50 | p99 | the floor's p99 |
|---|---|---|---|---|
| `packed --short --varied` | 322, 319 | 311, 546\* | 2,174, 2,282\* | 364, 327 |
| `workspace`, from the store, added time of both runs | 204 in all | 89 | the worst was 1,040 | 0 |
| `workspace`, whole time of both runs | 204 in all | 274 | the worst was 4,837 | the worst was 4,268 |

## full-count: real counts, on many machines

This is [`storm`](#packed-thrash-storm-real-ratios) with 2,000,000 actors registered, 40,000 active and 1,500 workers. [Its steps](../internal/lab/bench/README.md#full-count-real-counts-on-many-machines) begin with:

    bin/torpor bench full-count size --plan build/plan --servers 150

These figures are from one run of commit 3426d845, on 159 virtual machines of 8 cores (AMD EPYC) and 32 GiB, of which 150 were servers. Their hosts were shared, and a round trip took 2 ms or more.
**Each actor had 7.4 MiB of its own,** over a warm template of 1.4 GiB. None of 692,810 answers was wrong, every byte was right, and the checker had no objection.

| phase | requests | p50 / p99 | p99 for `remote` | what else |
|---|---|---|---|---|
| **625 wakes a second for five minutes** | 215,997 | **112 / 338** | **412** | It meets the target |
| 1,095 wakes a second for 80 s | 92,182 | 170 / 496 | 577 | The servers' processors are the limit |
| a storm of 15,000, beside the first row's load | 79,424 | 131 / 372 | 422 | All were served |
| a stall, under the first row's load | 42,977 | 99 / 310 | 395 | Two requests were `interrupted` |
| a loss, under the first row's load | 86,800 | 102 / 323 | 412 | Four requests were `interrupted`, and that server's actors waited up to 2.7 s |

At a p99 of 500 ms, a core serves 70 to 80% of what it does among 16 machines, which misses the target of 85%. The journal says [what the run does not show](full-count.md#what-it-does-not-show).
On a large cluster, give the benchmark machines of its own, with a core for every six nodes.

## A hundredth: real sizes and ratios

This is `torpor bench full-count size --hundredth` on 56 virtual machines. It has 16 nodes of one worker, four cores and 3 GiB, with 432 active actors, 160 cold ones and 2,000,000 registered.
Each actor has 400 MB of memory and 1 GB of files, which compress 3.84 to 1, and a third have a Node.js heap. They make 6.5 wakes a second. A link carried 140 to 397 MB/s, with a round trip of 1.2 to 3.4 ms.

Each load was played once, on the new scheduler. Times are in ms, and the target for the p99 is 500. Every answer, and at the end every byte, was right.

| load | requests; unserved | p50 | p99 | p99 from `remote` | the floor's p99 |
|---|---|---|---|---|---|
| steady, five minutes | 2,387; 1 | 1,706 | 22,407 | 14,647 | 303 |
| a storm's bystanders | 698; 0 | 2,478 | 19,452 | 21,642 | 303 |
| the storm | 160; 0 | 5,051 | 37,739 | 37,739 | 303 |

An actor there has one worker beside its packs, where a real deployment has 48. With three workers on each node, the steady p50 was 637 and the p99 6,324.
[The record](hundredth.md) has the faults, the thrash, an earlier build's ten minutes, and where the time goes.

## workspace: real programs

Each actor works on a TypeScript, Python or C++ project, with an unmodified language server, dev server, git, `rg`, compiler and test runner.
Each request runs another tool. The figure is the *added time*: the request's time, less that of the same request in a twin that never sleeps.
The crowd has the traffic of [`packed`](#packed-thrash-storm-real-ratios), and RAM for half of its actors. These are 54 workspaces on four workers, which is half of the default crowd.

    make build workspace-rootfs
    sudo bin/torpor bench workspace --crowd --dir DIR --keep FILE --actors 54 --duration 0 -- --node-cache 8GiB
    sudo bin/torpor bench workspace --crowd --dir DIR --keep FILE --duration 120s -- --node-cache 8GiB

| added time | 11a135f2 | 2e0e3233 |
|---|---|---|
| p50 | 45, 63, 55 | 92, 80, 66 |
| p99 | 1,146, 2,003, 2,499 | 2,611, 1,790, 1,741 |
| **p99 of all three runs** | **1,870, of 597 requests** | 1,915, of 554 |
| the worst request to a `running` actor | 2,068, 1,870, 1,412 | 1,915, 2,028, 1,870 |
| p99 from `memory` | 1,146, 2,003, 2,499 | 2,611, 1,425, 1,740 |
| the worst from `disk` | 718, 870, 931 | 1,388, 743, 72 |
| CPU time for a request, with its tool | 1,097, 1,344, 1,364 | 2,056, 1,629, 1,636 |

**The target of 500 is missed, and the two tails are alike.** Actors that were still running have much the same tail as those that woke. No wake was `remote`.

## full: real size

Six actors each hold 400 MiB of memory and 1 GiB in 20,000 files. A request reads 20 MiB and rewrites 4 MiB in runs of 64 KiB, reads 50 files, and edits two.
There are three wakes a second, or two with `--node`. Each is from the store, which is a folder on the node's disk, with a cold page cache.
`--scatter` uses single pages in place of runs, and `--node` a Node.js heap of small objects. `--peer` adds stock gVisor, which saves and fetches whole images.

[The baseline](#the-baseline) has today's figures. These compare older builds with stock gVisor.

    make stock
    sudo bin/torpor bench full --tiers store --wakes 100 --peer

| guest | build | p50 | p99 | pause, p50 | CPU | MiB fetched | MiB stored |
|---|---|---|---|---|---|---|---|
| runs | **240661e3** | 234, 225 | **276, 281** | 78 | 592 | 45 | 5.9 |
| runs | 2e0e3233 | 268, 233 | 302, 264 | 79 | 648 | 43 | 6.1 |
| runs | d3ad3e5 | 643, 630 | 740, 689 | 106 | 1,127 | 60 | 5.3 |
| runs | stock gVisor, 5 wakes a run | 1,079, 1,059 | 1,143, 1,075 | 1,227 | | 1,507 | 1,507 |

The last four columns are for one wake and its save, as a mean of the runs. The floor of the first row, which is the guest's own work and the disk's time for the bytes that it touches, is 43 to 53 ms.
A wake is 4.7 times as fast as stock gVisor's, which misses the target of 5, and stores a 255th of the bytes.
A time limit cut short the final comparison of every byte in several of these runs.

## packed, thrash, storm: real ratios

Each actor has 16 MiB of memory and 16 MiB of files of its own, over a warm template. The nodes have RAM for a fifth of that data.

- `packed` has 27 actors and 0.4 requests a second for each worker. A request reads a tenth of its actor, rewrites a fiftieth, and computes for 0.5 s on average.
  Popularity follows Zipf's law. Bursts follow TraceLab's 4,265 recorded runs of coding agents: at p50 and p90, a prompt makes 2 and 30 calls, 5.7 and 22 s apart.
- `thrash` has 30 actors for each worker, in the order that is worst for LRU. Each rewrites a quarter of its memory, and the load rises to twice the capacity.
- `storm` is `packed`, during which 10 cold actors for each worker wake. The *bystanders* are the actors that were active before.

[The baseline](#the-baseline) has their figures.

These squeezed storms are from 1f8e219e, on 8 cores each, by [`journal/storms/figures.sh`](storms/figures.sh).

| what is saturated | the bystanders' p99 | target |
|---|---|---|
| the workers | 4,335, 315 | 500, missed once |
| the store | 1,380, at a goodput of 65% | 500 and 90%, missed |

## requests: small requests to actors that are awake

256 actors on four nodes only count their requests. Popularity follows Zipf's law.

    sudo bin/torpor bench requests --step 2s --rate 300    # add --program OLD/bin/torpor for another build

| measure | 31a7d376 | 2e0e3233 | target |
|---|---|---|---|
| A request to a running actor, p50 | 4.1, 4.8, 4.6 | 16.5, 19.1, 21.5 | a fifth, missed |
| A wake from RAM, p50 | 8.3, 9.4, 9.4 | 25.7, 27.2, 29.8 | a third, missed |
| Requests a second, at a p99 under 100 ms | 2,018, 2,201, 2,201 | 1,427, 1,200, 1,427 | five times, missed |
| The p99 with no fault | 9.6, 11.4, 10.8 | 84, 65, 56 | |
| The p99 while the registry's leader, the catalog's writer or a store server is slow, frozen or killed | 9 to 14, but once 777 | 52 to 1,408 | twice the row above, met in 26 phases of 27 |
| Processors that the idle cluster keeps busy | 0.24, 0.29, 0.26 | 0.42, 0.50, 0.54 | a fifth, missed |

## Tools, and first commands

`first-use` makes 20 actors of `base` at once, and runs a command in each. Then it times tools in an actor, and in a `chroot` of the same files on the host.
A tool's processor time is the time for which the benchmark's cores were busy, so give the cluster those cores and run nothing else there.

    sudo -E bin/torpor bench first-use --rounds 3 --files 10000    # beside: torpor up --workers 24

These are from one run of 2e0e3233. No later commit has been measured.

| tool | in an actor | in the `chroot` | ratio |
|---|---|---|---|
| `git status` | 105 | 22 | 4.7 |
| `tar x` | 1,348 | 338 | 4.0 |
| `node -e 0` | 267 | 115 | 2.3 |

In that run, a creation and its first command had a p99 of 286. [With 100 at once](bugs/NEW-1010.md), through E2B's API, a later build had 1,200, which misses the target of 500.

## agents: a coding agent inside each actor

Each actor runs pi, an unmodified coding agent, which calls a scripted model while a client follows its stream. A turn is four calls, with a tool between each two.

    make build agents-rootfs
    sudo bin/torpor bench agents

These are the worst of three runs of c73f4d2, which is older than 2e0e3233, with 27 agents on one worker and 4 cores. [The journal](agents.md) has each run.

| what is measured | result | target |
|---|---|---|
| The time that sharing the worker adds to a turn, at p90 | 0.66 s, with no call repeated | 1 s |
| A word's lag beside tools that compute for 14 s, at p99 | 485 ms | 1 s |
| The CPU time of a turn | 5.4 s | 5 s, missed |
| The bytes that a turn stores | 10.6 MiB | 12 MiB |
| Calls repeated and turns stalled by a hang-up, a drain and a rolling restart, on three nodes | none | none |

## Other figures

Each row is the latest measurement of its kind, and links to the entry that has its flags.

| what is measured | result | target | commit, runs | command |
|---|---|---|---|---|
| [The CPU time of a small save](small-saves.md) | 92 to 103 ms; 2e0e3233 took 117 to 130 | a quarter, missed | 1ac8d9e5, 3 | `torpor bench saves` |
| [The p99 with one node in five at half speed](placement-by-speed.md), over that of even nodes | 0.90, 1.21, 0.49 | 1.2, missed once | 167f1fa0, 3 | `torpor bench packed --nodes 5 --slow 1` |
| [A cold workspace's bytes](cold-tier.md) over its live bytes: in a bucket; on servers | 0.997; 3.02 | 1.05; 3.3 | cb1f7e4f, 1 | `journal/cold-tier/run.sh cold` |
| Its wake from the bucket, at the median | 694 ms, or 2.2 times the floor | 1.5 times, missed | cb1f7e4f, 1 | the same |
| The p99 of `packed` while actors move to the bucket, over that without | 1.08 | 1.1 | 0b7662ec, 1 | `journal/cold-tier/run.sh cooling` |
| [A copy of 256 MiB](raw-copies.md), over `curl`'s time: in; out | 8.8; 3.5 | 3, missed | 3d39349d, 3 | `journal/backups/copies.sh` |
| A copy of 5,000 files, over `tar`'s time: in; out | 1.05; 1.16 | 1.5 | 3d39349d, 3 | the same |

## The fleet: real nodes, stand-in sandboxes

`make fleet` runs 1,000 node processes with 2,000,000 actors on one machine. Its sandboxes are stand-ins, so its times are those of routing and leases alone.

    sudo make fleet FLEET="nodes=10 actors=2000000 rest=20s nodes=1000 load=200,5s load=300,12s load=600,25s"
    sudo make fleet FLEET="-seed 1 nodes=10 actors=2000000 rest=20s nodes=1000 load=200,5s load=60,80s,store"

In [one run of 3f659845](fleet-collapse.md#with-the-nodes-log), the p99 was 1,145 at 300 wakes a second and 7,053 at 600, which misses the target of 150. So many nodes fill the machine.
The second command freezes every store server for 20 s. In one run of 11a135f2 every request was then served, and the slowest took 38.5 s.
