# Small actors are loaded whole

2027-01-10. Status: in use, in `internal/storage/checkpoint/own.go` and `internal/daemon/whole_room.go`.

A small actor's wake made 55 to 130 reads in a row, of places that no history predicts, and each waited behind whatever else the disk was doing.
The node now sweeps all that such an actor has of its own, after a few misses, and then from the start of its next three wakes.
In one run of `thrash`, the worst of those wakes took 191 ms against 391, and the worst first wake 246 against 515. It costs 40 to 70 ms of CPU time and up to 40 MiB, so a node that is short of either does without.

    sudo bin/torpor bench thrash --nodes 1 --workers 2 --per-worker 12 --scale 0.05 --loads 0.7 --duration 40s -- --node-memory 1GiB

Our runs of that command had 600 MiB, with which the final rule sweeps nothing: see [where it lost](#where-it-lost).
The build that logged timelines, and switched each rule by actor or by wake, is not in the repository.
All figures are from four cores of a virtual machine, whose disk seven other jobs used. Times are in ms. Unless a table says otherwise, there was one node with a store in a folder.

## Where the time went

These are from 58 wakes of `packed --varied` from packs, at fb5f72e0. A warm request that runs git or a shell took about 55, and one that runs Node about 320.

| part of a wake | typical | the least that we think possible | why |
|---|---|---|---|
| the restore | 42 | 16 | A guest that touches little is restored in 16 to 20. The rest is lost to the working set's decoding, a new spare sandbox, and other actors' cuts, on the same four cores |
| 45 faults of memory | 18 | 0 | They could all be loaded during the restore |
| 37 reads of files | 30 | 0 | 16 MiB take 12 at this disk's 1,400 MB/s |
| the log's sync, the dial and the gate | 3 | 2 | |

So the limit is about 20 above a warm request, if the machine has cores to spare. The slowest wakes had three causes.

| cause | what it added | evidence |
|---|---|---|
| **A wait for RAM** | 1,200 to 2,800 | With four workers and 691 MiB, the node sets aside 460 and the template's files take 50. The workers share the rest, and a varied guest needs 70 or more |
| **A busy disk** | 400 to 750 | While others filled its queue, 31 faults took 302, and 46 reads of files took 388. A wake pays for that queue once for each read in a row |
| **A template's files that were evicted** | 400 | Node's first start makes 800 reads. A wake that ran it took 682 with no cached files, and 284 with them |

**Two suspects were not in the tail.** The wait in `yieldsAfterDelay` was never considered in any traced run, though those had one router for each actor and no faults.
From the guest's answer to its end, with the gate's wait for the catalog, took 2.3 at the median on three nodes, and 8 at worst, in 120 requests.

**A wake from `memory` is slow because its guest is not all there.** A guest that was restored from packs stays partly loaded while it is frozen. So its next request misses as many new places as the first did.
On three nodes, a frozen guest that repeated its request answered in 18. One that used new places took 51, and 41 when it was already running. Loaded whole, it took 26 and 15.
A request that meets a cut also waits for that, which took 34 on average and 146 at worst.

## The rule

A disk is small if it has at most 64 MiB that is not its template's, and memory if it has at most 32. At 64, memory made a wake of `TestCostFollowsUse` fetch more than twice what it used.
So the template's size does not matter, as it does for [the sweep of all memory](sweeps.md).

- Memory is swept after 16 faults, or after half the faults that the sweep costs if that is more.
- Files are swept after 6 misses, or after one for each 3 MiB if that is more. This replaces [the bulk read of 8 MiB](quicker-wakes.md).
- If one of the last three awake periods had so many, the sweep begins with the wake.

A guest's page tables show which swept pages it used, so memory's history stays exact. Nothing shows that for files. So one wake in four goes back to waiting for six misses, which tells whether the guest has turned light.

## What each part gains

One actor for each rule took turns, each after `pause?drop=true`, with `packed`'s request at new places each time. Cells are the p50 and the p90.

| rule | one node, 12 wakes | its CPU time | with git or a shell | three nodes, 16 wakes | three nodes, rewriting a quarter | a guest that repeats a light request |
|---|---|---|---|---|---|---|
| neither is swept | 100, 122 | 237 | 132, 156 | 99, 149 | 127, 169 | 44, 104 |
| memory is swept | 88, 96 | 243 | 142, 153 | 101, 122 | 110, 121 | 34, 44 |
| memory and files are swept | 78, 88 | 289 | 129, 154 | 104, 129 | 107, 128 | 34, 44 |

**On four cores the median gains little,** since the sweep takes the processors that the restore wants: that rose from 25 to between 30 and 50. The gain is in the tail.
The varied guest has 43 MiB of memory, and its sweeps cost 100 to 150 of CPU time for no gain on a quiet disk. We have not measured any of this on more cores.

In one run of the command above, half of the actors were swept, by their ids. Times run from the start of the restore to the guest's answer, less its hold.

| wakes | count | p50 | p90 | worst | reads and faults that the guest waited for |
|---|---|---|---|---|---|
| first, not swept | 13 | 235 | 381 | 515 | 131 |
| first, swept | 11 | **146** | **207** | **246** | 21 |
| later, not swept | 61 | 146 | 186 | 391 | 54 |
| later, swept | 52 | **131** | **151** | **191** | 8 |

Two smaller changes came with it.

| change | gain |
|---|---|
| A spare sandbox is replaced 60 ms later, if another is left | With a delay of 200, the restore fell from 24 to 19, from 30 to 24, from 44 to 34, and from 18 to 16. In two pairs it did not change |
| A shortage of RAM evicts the templates' files only for a guest that holds over half of the guests' RAM | Before, the set-up of one run read Node's 800 pieces about four times. We have no pair of runs for it |

## Where it lost

**With little RAM it made the tail worse.** In `packed --varied` with four workers and 691 MiB, later wakes queued for 694 on average with sweeps, and 68 without. The p99s were 3,620 and 2,333.
The first of those runs also lost 6% of its processors to the host, so the gap is overstated. We then asked that each worker's share of RAM hold 32 MiB and one and a half times the actor's own bytes.

That was too little. With two workers and 600 MiB, workers waited for saves for a tenth of their time in three first laps of `thrash` in which all actors could be swept, and in none of four others.
Two of the three had a stall of the disk or of the processors, so this is a hint and no proof. A share must now hold two guests, each with 32 MiB beside its own bytes. We have not measured that rule.
**So the stock `packed` and `thrash` sweep nothing.**

Above 8 MiB a sweep also needs the packs on this machine, a disk that is not slow, and processors that are idle for a third of the time. A storm on a full link would otherwise fetch four times its bytes.

| other option | result |
|---|---|
| To read all files through the engine's cache, from the start | The guest's part fell from 68 to 37, but the restore rose from 19 to 55. It cost 105 of CPU time |
| To bring the files only as far as that cache | 96 against 98 in all |
| To sweep files only after six misses, at every wake | No gain for a request of 31 files, which has ended by then. For 150 files, a rule like it gave 110 against 151 |
| To begin the files' sweep after the restore, and not after the mount | 113 against 104, and 115 against 107 |
| To let the template's mount read 512 KiB or 2 MiB around a fault, in place of 128 KiB | A first start of Node took 580 and 513, against 682. We left it, since it would fill RAM that small nodes lack |

## Against the old code

These ran in turn, with the command above for 30 s and 600 MiB. The new code, 99ac4159, has the looser rule for RAM, and all that day's changes to scheduling and to system calls.
Every run met stalls, and the old code lost more of its processors to the host. At 70% it was saturated, so its times are those of a queue.

| code | first lap: p50, worst | at 70%: p50, worst of 85 | slowest sync | steal |
|---|---|---|---|---|
| fb5f72e0 | 1,073, 1,930 | 3,268, 7,535 | 148 | 4 to 8% |
| 99ac4159 | 374, 2,175 | 173, 824 | 306 | 0% |
| fb5f72e0 | 1,417, 3,393 | 2,918, 6,693 | 163 | 2 to 3% |
| 99ac4159 | 772, 1,495 | 264, 532 | 99 | 0 to 4% |

## What stands in the way

1. **RAM on a small node.** Two thirds of 691 MiB are set aside, while the three nodes that we looked at held 38 to 190 MiB with their volume servers.
2. **The processor time of a load.** On four cores, Python's pages come at 0.8 GB/s. Files pass one thread of the volume server, and take about 20 for 16 MiB.
3. **One wake in four learns again that it misses files.** On a quiet disk that wake is about 12 slower than with no sweep. The sentry could count the files that a guest opens.

## Wrong guesses

- We expected a sweep after a few misses to be enough. For so short a request, only one that overlaps the restore gains anything on a quiet disk.
- We kept a small actor's swept files out of its history altogether, and a fill then lacked files that it had read. They are now remembered for fills alone.
- We first took a guest with 30 faults for light, since they cost only 10. That holds only while the disk is idle.
