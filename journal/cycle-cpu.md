# The CPU time of a wake and a sleep

2027-01-05. Status: in use.

A workspace's cycle from `disk` now takes 31 to 59% of the CPU time that it took at commit 9f51070, above its warm call. The target is half, and the worst of three runs missed it.
From the store it takes 59 to 72%, which is a miss. So is `packed`, at 1.2 wakes a second for each core against 2.
We made the pager load fewer needless pages, hash them four times as fast, and write its image in large batches.

    go test ./internal/sandbox/pager/...
    sudo bin/torpor bench workspace --kinds typescript --tiers disk,store,running -- --deny-egress 0.0.0.0/0

All figures are from six cores of a shared virtual machine whose load was 20 to 160. The same work took up to half as much CPU time again when it was busiest.

## How we measured

The benchmark draws its tools at random, and one of them, the test run, takes ten times as long as the others. So its mean CPU time mostly tells how often
that tool was drawn. [cycle.py](cycle-cpu/cycle.py) gives the benchmark's TypeScript guest the six other tools, in the same shuffled order in every run, and reads the CPU time of a cgroup that holds
the whole cluster. It does not check the answers, and it leaves the page cache warm. Kernel threads are not counted.
Runs still differ, because V8 collects its garbage when it likes. The profiles are from `perf record -a -g` on that cgroup.

## Where the time went

In ms for each cycle. The warm call took 301 ms: 177 in the guest, 95 in its sentry, and 28 in the node. The last column was taken on a busier machine.

| | from the store, at first | from `disk`, at first | from `disk`, now |
|---|---|---|---|
| **the node** | **1,194** | **1,699** | **1,109** |
| loading: read, decrypt, decode, hash and install | 538 | 622 | 372 |
| emptying its own page tables of those pages | 30 | 54 | about 35 |
| the save: reading and hashing each present page | 76 | 180 | 75 |
| the save: zstd, for about 27 MiB | 110 | 138 | 131 |
| the lowering: reading and hashing each page again | | 149 | 53 |
| the lowering: s2, writing, and freeing old pieces | | 135 | about 75 |
| freeing the guest's pages | 28 | 84 | 54 |
| Go's scheduler and its monitor thread | 85 | 99 | 90 |
| **the sandbox** | **684** | **521** | **613** |
| of that, encoding the sentry's state | 37 | 34 | |
| of that, decoding it | 38 | | |
| all | 1,897 | 2,236 | 1,723 |

**The cost follows the pages that are loaded.** Each MiB costs about 3.5 ms before it has been loaded, compared twice and freed. A cycle from `disk` loaded about 300 MiB,
and the guest touched about 85. Starting a sandbox, its mount and its network, the sentry's state, the registry and the catalog are each 2% or less of a workspace's cycle.

## Loading the earlier wake that this one is like

Once the language server had run, 64 faults were enough to stream all that any of the last eight wakes had used, or the whole image. Nearly every tool has 64 faults.
We recorded the order in which 50 to 60 wakes of each workspace touched their pieces ([trace.patch](cycle-cpu/trace.patch)), and replayed rules against them ([replay.py](cycle-cpu/replay.py)).
We chose the rule on the TypeScript trace, before we had the other two. Each cell is the mean faults of a wake, the worst in brackets, and the mean pieces of 64 KiB loaded.

| rule | TypeScript | Python | C++ |
|---|---|---|---|
| Load nothing ahead but the next piece | 1,002 (4,366); 1,652 | 547 (2,265); 917 | 190 (1,090); 315 |
| Also load what is predicted before the guest runs | 739 (4,100); 2,465 | 336 (2,132); 1,233 | 91 (1,002); 391 |
| The old rule | 277 (853); 7,775 | 154 (795); 2,728 | 59 (943); 693 |
| **After each 8 faults, load the smallest of 32 earlier wakes that has half of them, if that is at most 32 pieces for each fault so far** | 225 (1,167); 3,382 | 105 (865); 1,449 | 42 (942); 527 |
| The same, with 8 pieces for each fault | 256 (1,166); 3,102 | 125 (867); 1,396 | 47 (942); 528 |
| The same, with 8 earlier wakes | 293 (1,182); 3,995 | 140 (909); 1,729 | 59 (943); 663 |

The new rule has fewer faults and loads half as much. Its worst wake has 300 more faults, which is about 100 ms.
In real runs a cycle loads about 190 MiB in place of 300. That gain is smaller than the replay's, since a guest that came from the store has only half of its memory in its image.
Loading nothing ahead would be about as cheap, but the language server would then wait for 6,000 faults.

## The hash

Two passes of `hash/maphash` took 770 ns for a page, and 203 ms of a cycle from `disk`. `maphash.Comparable`, which does not cut the page into parts, took 440.
NH, the hash of UMAC, takes 180 ns in 30 lines of AVX2, and 23 ms of a cycle. Its chance of a collision is proven, which that of `maphash` is not.
We did not take XXH3, which has collisions that hold for every seed.

## The pause

A pause to `disk` is a save and then a lowering, and commit 9f51070 had no lowering. We timed its steps on a busy disk, for light tools and then for the language server:
the cut took 37 to 110 ms and 85; the upload and commit 24 to 75 and 200; the copy to the image 36 to 255 and 550; freeing the pages 14 to 95 and 130;
mapping them again 30 to 57; and the sentry's collection 17 to 90. When the disk was saturated, the copy took up to 7.7 s.
It made a small direct write for each 512 KiB of memory that had a change, and punched a hole for each old piece. Writes are now 544 KiB, and holes that meet are punched together.
The sentry now collects while the pager copies. **The pause is shorter than it was, and still longer than at 9f51070.**

## Results

The CPU time of a cycle of the TypeScript workspace, in ms, in three alternating runs of 18 cycles (12 from the store, and 6 while running).
"Before" is the same code without the three changes. A share is of what 9f51070 took above its warm call, in the same run.

| | 9f51070 | before | now (cf3d87d) |
|---|---|---|---|
| running | 459, 448, 627 | | 403, 466, 509 |
| from `disk` | 2,953, 3,175, 2,789 | 1,862, 2,732, 1,716 | 1,875, 1,308, 1,577 |
| from `disk`, share above the warm call | | 59%, 83%, 56% | **59%, 31%, 49%** |
| from the store | 3,381, 2,552, 2,573 | | 2,123, 1,957, 1,903 |
| from the store, share above the warm call | | | **59%, 71%, 72%** |
| pause to `disk`, p50 | 394, 238, 146 | 437, 558, 385 | 377, 295, 342 |
| pause to the store, p50 | 259, 175, 127 | | 257, 158, 152 |

From the store, the largest cost is zstd's decoding, at 275 ms. A wake decodes about 270 MiB of frames, for about 150 MiB of memory and 10 of files.

We also ran `torpor bench full --tiers disk --actors 1 --wakes 25 --rate 0` once with the code before and once with the code now, while the load swung between 24 and 160.
The p50 and the worst wake were 339 and 485 ms before, and 162 and 237 now. With `--node` they were 352 and 848 before, and **383 and 1,354 now**.
One run cannot settle that, but the new rule may be the cause: a full collection that is like no earlier wake now takes more faults before the whole image is streamed.
We did not finish the runs with `--scatter`.

## `packed`

    torpor bench packed --no-hold --nodes 4 --workers 2 --per-worker 8 --scale 0.1 --climb 0.5,1,1.5 --step 20s

This is one run, with four nodes, their store servers and the registry all on the six cores, while the machine's load fell from 43 to 21.
Its 64 actors could not offer the 12 requests a second that the target needs.

| requests a second | p50, ms | p99, ms | CPU time for each, ms |
|---|---|---|---|
| 4.2 | 127 | 261 | 396 |
| 7.2, of which 7.0 were wakes | 147 | 406 | 373 |
| 7.8 | 162 | 503 | 369 |

**That is 1.2 wakes a second for each core, and a miss.** Two would keep the cores three quarters busy. The profile is as flat as in [small-wakes](small-wakes.md), and none of our
changes helps it much, since these actors are closed and not lowered. A profile on a far busier machine had 458 ms for each request:

| | ms |
|---|---|
| the nodes and the registry | 258 |
| of that: reading packs 47, Go's monitor thread 27, its scheduler 26, its collector and allocator 30, zstd at the save 11, comparing pages 4 | |
| the sentries | 112 |
| of that: the guest's system calls and faults 24, starting 16, Go's scheduler 15, its monitor thread 11, the restore 9, the save 5, the exit 5 | |
| the store servers | 48 |
| the guests, the volume servers and the launcher | 39 |

## Why the peak of `TestNodeKeepsItsBounds` rose

It rose from 427 to 498 MiB, of a bound of 512. We sampled what the node held at its peak: 430 and 431 MiB for 9f51070, and 441 to 463 in five runs of the new code. We did not see 498.
The new code holds up to 25 MiB more of anonymous memory. It also compresses the test's guests into RAM, although their 100 MiB do not shrink,
and a page is then both in the image and in the guest until its part is freed. In two runs we caught that: memory files held 164 and 168 MiB in place of 110.
The two together are enough to explain the rise. The overlap could reach 64 MiB, and a node of 512 MiB keeps a margin of 32, so the overlap is now at most 32.

## What lost, and what we did not build

- **Frames of 4 pages in packs, in place of 16.** A wake decoded a quarter less, but made 45% more reads, and took 2,026 ms of CPU time against 1,844, in one run each.
- **Skipping pages that the page tables show to be untouched.** The host may empty a page table entry, by swapping or moving the page, and the sentry empties them at each
  `fork` and `mprotect`. A missed page is a lost write, and the most to gain is about half of the 128 ms that the two comparisons now take.
- **Trusting the save's comparison in the lowering.** That would gain 53 ms at most. The sentry writes to some pages while the guest is frozen, and the second comparison is what makes that safe.
- **Other constants for the rule.** None of some 30 variants loaded a seventh less without more faults.

## Wrong guesses

- We expected the sentry's state, and starting a sandbox, to matter. Together they are under a tenth of a workspace's cycle from the store.
- We took the 68 MiB that a wake fetches from the store for 300 MiB of pages that nobody wanted. Half of that is never installed: it is the rest of each frame.
