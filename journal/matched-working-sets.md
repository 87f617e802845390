# Working sets matched to the request

2027-01-05. Status: in use.

A coding agent runs a different tool at each wake, so no one prediction of the pages to prefetch fits.
A checkpoint now keeps up to 16 earlier working sets apart. Once a wake's first misses match one, the rest of it is loaded in bulk, for memory and for files.
A workspace's faults fell from 1,802 a wake to 442. It does not help a guest whose misses are random, or its first full garbage collection.

    go test ./internal/storage/checkpoint/workset
    go test ./test -run 'AFillBrings|CostFollowsUse'
    sudo bin/torpor bench workspace --kinds typescript --tiers store

## The problem
A *working set* here is what a guest touched between one wake and its next sleep. A *miss* is a page or block that the guest needs, and that was not prefetched.
A *fill* brings an actor into RAM before its request, and the same record tells it which files to read.

[Our prediction](working-sets.md) is made before the request is known, from the pages that are in most of the recent working sets.
In [our early experiments](early-experiments.md), a wake for tsserver, TypeScript's language server, took 922 ms and 226 faults when every request was for it. Among other tools it took 3,814 ms and 6,210 faults.

| design, in our early experiments | added ms, p50 (worst) |
|---|---|
| one prediction | 638 (1,948) |
| the union of all past working sets | light tools got slower |
| the whole of a process at its first fault | this was worse too |
| the last 32 working sets kept apart, pages that are in two or more of them streamed, and the best match fetched after 16 misses | 460 (2,666) |
| everything loaded before the call, which is what a fill does | 38 (194) |

## The design
- **There are sixteen slots, and they are kept for working sets that differ.** A new set replaces one that is seven eighths the same. Failing that, it takes an empty slot,
  then the slot of a set that is half the same, and then that of the oldest. So forty runs of `echo` do not push out the one set of a language server.
  A set that has not been matched for 64 wakes is forgotten.
- **A match needs evidence in proportion to what it fetches.** At least 32 misses must fall in the set, and one for each 256 pages of memory or 32 blocks of disk that it would bring.
  The set's share of the misses must be a third more than chance would give. Sets that have three quarters of their pages in common with it are fetched too.
- **Any miss falls in a sweep,** which is a working set that covers much of the memory or the disk. So a set that covers a third of either is fetched only when two things hold.
  A twentieth of it has been missed, and the misses come to more than half of a usual working set (or twice a usual one, for the disk).
  A sweep that has not happened before is still noticed only by [its burst of faults](heaps.md).
- **A fault never waits for a guess.** It loads its page itself, and whichever copy comes second is left out.
- **A guess is not a use.** The pager sees which pages of memory were touched. The kernel does not say which cached blocks were, so the first read of a guessed block does not count.
- **A fill** loads the pages that are in several working sets, and then the rest of memory. It reads up to 256 MiB of the files' blocks:
  first those in the current working set, then those in most sets, then those in several, and last those in only one.

We left out the experiment's streaming of all pages that two working sets share. In a workspace that is the language server's 200 MiB, at every wake, and at 3 ms of CPU time for each MiB.

## Where the constants came from
We logged every match while the benchmarks ran.

| we first had | what happened | now |
|---|---|---|
| 16 misses, each page counting | `full` matched working sets by a few pages of Go's runtime, and fetched their random pages: 50.6 MiB in one run, over its bound of 50 | 32 misses, one for each 64 KiB; and the rest of the matched set must be a third of a usual set. `full` fetches 43 MiB |
| sets that matched half as many misses, or later had half their pages in common, were fetched too | all 16 sets of a Node.js guest were fetched at once | three quarters in common |
| a sweep was fetched after half a usual working set was missed | a tool that touched 18 MiB fetched all 500 | a twentieth of the sweep as well |
| 512 pages fetched for each miss that matched | wakes that touched 19 and 25 MiB fetched over 80 | 256 pages |
| 128 blocks fetched for each miss that matched | nearly every wake read 8 MiB of folders and inodes | 32 blocks |
| memory remembered page by page | 29,500 runs of pages in each checkpoint's manifest, and the bound is 32,768 | in groups of four pages: 11,300 runs |

## Before and after
One actor woke from the store, with the old and the new code running at the same time, on 32 cores with a load of 40 to 180. Trust the counts, and not the times.
The workspace had 35 wakes, and the two runs drew their tools separately. The other workloads had 30 wakes. Counts are means for one wake, and CPU time includes the tool's own.

| workload | code | p50, p90 (ms) | memory faults | MiB of memory loaded | CPU ms |
|---|---|---|---|---|---|
| `workspace`, TypeScript, added time | before | 382, 3,049 | 1,802 | 234 | 4,430 |
| `workspace`, TypeScript, added time | after | 298, 1,155 | 442 | 157 | 3,315 |
| `full` | before | 451, 965 | 102 | | 653 |
| `full` | after | 497, 962 | 110 | | 662 |
| `full --scatter` | before | 546, 701 | 1,214 | | 923 |
| `full --scatter` | after | 540, 738 | 1,213 | | 942 |

`full` and its variants repeat one kind of request, so they gain nothing. The scattered guest waits 350 ms of each wake for its faults, one after another, at 0.29 ms each.

## What it costs
- Each manifest grows by up to 32,768 runs for memory and as many for the disk, at about four bytes each before compression.
- An open checkpoint holds 6 bytes for each remembered page, up to three times over: 2.5 MiB for a workspace.
- A match fetches more than is touched. Wakes of a workspace that touched 50 to 65 MiB fetched about 180.
- A save reads every page that is present, so pages that were guessed or filled lengthen the pause.

## What it does not do
- **Scattered misses.** A fifth of each request of `full --scatter` is at new places, and nothing can predict those. Loading all 400 MiB at each wake
  would hide them, but a wake would then cost what the actor holds, and not what it touches. The `prefetch` call does that when a client asks.
- **A full garbage collection** still takes about 8,000 pages by faults before the rest is streamed.
