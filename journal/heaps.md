# Scattered pages and collected heaps

2027-01-04. Status: in use. Its speed figures are older than [parking](parking.md) and [matched working sets](matched-working-sets.md).

Guests that touch scattered pages, and Node.js guests, woke from the store with a p99 of 1.2 to 1.8 s, and fetched pages that they never used.
Page faults now go straight to the node by userfaultfd, which is quicker, and which shows exactly which pages a guest has touched.
For one actor the p99 fell to between 449 and 789 ms, so the target of 500 ms was still missed.

    sudo bin/torpor bench full --tiers store --actors 1 --wakes 30 --rate 0 --scatter    # or --node in place of --scatter

## The problem

From the store, the benchmarks `full --scatter` and `full --node` had a p99 of 1.2 to 1.8 s, and fetched 190 MiB for a request that
touches 27 MiB. We blamed Node's garbage collector, and the pager's loading of pages ahead of need. Nobody had checked either guess.

Times are from virtual machines with 8 AMD cores unless they say otherwise. The speed of those machines changes by up to two times within
minutes, so trust the counts, and compare only runs that alternated.

## What a trace showed

We logged each page fault. At each save we also logged which pages were present, which had been prefetched, and which the pager took to be
used.

**Most of the working set had never been touched.** The pager reads the host's page tables to see what was used. But at a read fault Linux
also maps whichever of the 15 neighbouring pages are in RAM. So once a page had been loaded on a guess, it stayed in the working set for as
long as any neighbour was used. After all of its memory had been loaded once, the scattered guest seemed to use 213 MiB, and still 83 MiB
after 24 wakes. V8's scavenger, which collects young objects, visits the first page of each 256 KiB chunk of the heap, and so kept 64 KiB of
each chunk in the working set for good.

| memory in one wake of Node, whose heap is 500 MiB | MiB |
|---|---|
| counted as used, before this change | 180 |
| truly touched | 61 |
| touched, and not predicted | 8 |
| changed | 22 |
| changed, in pages that are new or mostly rewritten | 17 |
| changed, in pages where at most 64 bytes differ | 1.6 |

So the benchmark's 27 MiB touched and 4 MiB changed are only what the *request* means to do. The rest is V8's own work on its young
generation, through which each new string is copied more than once, and on its chunks' headers. **No pager can meet the benchmark's targets
of 53 MiB fetched and 7.15 MiB stored for this guest.** The dead copies of the strings are random bytes, and we cannot tell from outside
that they are dead. Unchanged, zero and freed pages were already left out, and storing differences would save a quarter at most.

**A fault spent more time passing between processes than waiting for the disk.** It went by a signal to the sentry (gVisor's kernel), by a
socket to the node and back, and then to the guest's host process for an `mmap` and back. These are medians for the scattered guest, in µs.
The disk alone takes 68 µs.

| how a fault is served | the node loads the page | all the rest, with about 25 µs of the guest's own work |
|---|---|---|
| through the sentry | 169 | 271 |
| by userfaultfd, and with no copy to the disk cache | 102 | 117 |
| by userfaultfd, in two runs at another moment | 112, 121 | 132, 141 |
| by userfaultfd, polling for the next fault, in two runs at that other moment | 97, 106 | 73, 77 |

## What we do now

The sentry maps all of the restored memory, including the absent pages, and makes 64 mappings at a time. The node registers those mappings
with a userfaultfd of the guest's host process (patch 0041, and `pager/watch.go`). That fixes three things at once.

- A fault goes from the host's kernel to the node and back. A scattered working set no longer needs a mapping for each page, and Node's
  2,000 chunks no longer need a fault each.
- We ask for write protection, though we never use it, because that stops Linux from mapping neighbouring pages. The page tables are then
  exact, at the price of a minor fault for each page.
- Loading a page no longer makes it count as used. So a fault can load a wide window of pages, and loading all of memory does not distort
  the working set.

This brings a new danger: an absent page that is not registered with the userfaultfd reads as zeros. So a mapping is inaccessible until it
is registered. Pages go in by `UFFDIO_COPY`, since an interrupted `pwrite` shows zeros for a moment. On a host where files in RAM may get
huge pages, faults still go through the sentry. If a page appears that the pager did not put there, the node ends the guest.

We also made these smaller changes, and measured each:

| change, and what was measured | before | after |
|---|---|---|
| After a fault, poll for the next one for 120 µs: the scattered guest's p50, in ms | 542, 506 | 478, 435, and less CPU time |
| Join two reads if the gaps are up to a fifth of the wanted bytes, and not two thirds: MiB fetched by the scattered guest | 61 | 48, in a sixth more reads |
| A store in a folder reads 32 ranges at once: ms to prefetch for the scattered guest | 131 | 71, 76 |
| Read the page tables before a `fork` empties them: pages known to be used, of 3,707 | 187 | nearly all. It takes 6 ms for Node |

## The window

The *window* is the set of pages that the pager loads at one fault. [fault-windows/replay.py](fault-windows/replay.py) replays the pages
that real wakes missed against several rules for it. Each cell gives the number of faults in a wake, and then the MiB in their windows, some
of which would have been prefetched. The columns are the three guests.

| rule | 64 KiB runs | scattered | Node |
|---|---|---|---|
| one page | 1363, 5 | 1276, 5 | 2073, 8 |
| aligned 16 KiB | 420, 6 | 1254, 20 | 812, 12 |
| aligned 64 KiB | 166, 10 | 1156, 72 | 464, 26 |
| aligned 256 KiB | 100, 23 | 839, 208 | 328, 69 |
| 8 pages each way | 178, 8 | 1156, 74 | 461, 25 |
| readahead, as for a file | 222, 6 | 1276, 5 | 758, 13 |
| probes, upwards only | 100, 6 | 1274, 5 | 1608, 15 |
| **probes, both ways** | 100, 6 | 1270, 6 | 539, 22 |

A probe is a fault that gets one page, to see where the guest goes next. Node reads its strings *downwards*: its scavenger lays them out in
reverse. At 3 ms and 75 MB/s a fault costs as much as 225 KB, and at that price no wider rule is better for Node. So one rule serves for a
near store and for a distant one, and it does not depend on how long faults take.

An earlier rule did depend on time. Slow faults fetched the rest of their region, so on a busy machine a first wake fetched 53 MiB where it
usually fetched 32. We removed that rule. All of memory is still loaded after 2,500 faults in a burst, or more for a large guest. Slow
faults can only prevent that, and never cause it.

## What lost

- **[Not prefetching pages that the guest left untouched after its last wake](fault-windows/lapsed-pages.patch),** unless such pages have
  been coming back. It saves 3 MiB in each `full` wake, where such pages never come back. But with two kinds of request it left 22% of pages
  to faults, not 18%, and real agents are more like that.
- **Loading all of a compressed frame's pages at a fault.** Node made 531 faults against 517. Most of its misses are in raw frames.
- **Compressing only what shrinks by a third.** No change, for the same reason.
- **Direct reads of a folder's ranges, one after another.** They took 123 ms, against 71 ms through the page cache.

## Where it stands

We ran `torpor bench full --tiers store --actors 1 --wakes 30 --rate 0` with the old code (e56d0a8) and the new in turn, on one machine. The
new code has other changes of that day in it too. Both were built to skip the measurement of [the floor](peer-and-floor.md) and the final
check of every byte. Every answer was checked. Times are in ms, and three figures are three runs.

| guest and code | p50 | p99 | first wake | MiB fetched | MiB stored | CPU ms |
|---|---|---|---|---|---|---|
| scattered, old | 801, 879, 830 | 1506, 1382, 1442 | 1260 to 1655 | 195 | 6.6 | 2200 |
| scattered, new | 414, 335, 411 | **503**, 449, 483 | 989 to 1028 | 48 | 6.4 | 810 |
| Node, old | 1137, 986, 1445 | 1336, 1243, 1770 | 1844 to 2591 | 191 | 23 | 2830 |
| Node, new | 471, 425, 686 | **563, 527, 789** | 1152 to 1846 | 83 | 23 | 1290 |

**The target of 500 ms is missed.** It is missed narrowly on that machine, and by far on a 32-core machine where the node took 250 µs to
load one page. The next table is from the 32-core machine, with six actors, three wakes a second, and 120 wakes in each run. We did not run
the old code on it.

| guest | p50 | p99 | MiB fetched |
|---|---|---|---|
| scattered | 1000, 907, 1010 | 1393, 1027, 1288 | 49 |
| Node | 1083, 1126, 1255 | 3482, 3954, never | 136, 127, 131 |

Three costs remain:

- **Faults that nothing predicts** come one after another. A wake has 1,210 for scattered pages, and 540 for Node, whose own work is 115 ms
  or more besides.
- **Full garbage collections.** One collection touches 370 MiB, over two or three wakes. In 300 wakes on an 8-core machine there were two,
  and the p99 was 1,252 ms. On the 32-core machine they came within 20 wakes. The wake after one prefetches much that it does not need.
- **Distance from the store.** We imitated a link of 3 ms and 75 MB/s by sleeping. The p50 then went from 5,665 ms with the old code to
  3,385 for Node (6,955 with windows of one page), and from 7,130 to 5,833 for scattered pages. These guests must wake beside their packs.

## Bugs

A guest now sees a page the moment that it is written. Our first version forgot that at a save, and could lose a change to a page that was
still arriving. A save now waits for such pages.

In emptying its own page tables, the node could make a concurrent `UFFDIO_COPY` fail, which ended the guest. A stress test showed that 24
times, and not once after the fix.

In the last Node run above, two requests ended in an error, and we kept neither its text nor the node's log. The cause could be that bug, or
the crash in the next section.

### The crash

With a full collection in every third request, **one Node guest in 1,550 wakes died of a segmentation fault.** So did two in
[a test](steady-tests.md). We feared that the pager had given it wrong memory.

gVisor rewrites each system call into a jump to a trampoline, and a thread cannot resume from a fault in the middle of one. Node has about
64, on two pages. At a wake several threads fault on their table at once. If one page was still absent, each fault made the whole table
inaccessible for a moment, while the threads that had gone ahead were running in it. gVisor's stub then stops itself by writing to the
address `0x1c5`, and the guest gets SIGSEGV. No page was wrong. The table is now loaded before it is mapped.

That fix came from reading the code, so we put it to the test. The sentry was built to report each fault's address, and 16 VMs of 8 cores
were kept short of CPU time.

| crashes | without the fix | with it | no userfaultfd |
|---|---|---|---|
| restores of a guest whose 7 threads spin through a trampoline | **46** of 5,957 | 0 of 6,510 | not run |
| runs of `TestBenchReachesEachTier`'s command | **1** of 187 | 0 of 194 | 0 of 28 |
| [wakes of Node](trampolines/soak.py), with heaps of 16 or 64 MiB and forced collections | 0 of 14,038 | 0 of 24,954 | 0 of 5,446 |
| wakes of Node, with heaps of 200 or 400 MiB and forced collections | 0 of 4,071 | 0 of 8,460 | 0 of 1,087 |

Node's answers were all checked, and none was wrong. "Without the fix" means the same code with only the fix taken out, except for 747 wakes
and 74 runs that used an older build of the node. The one crash of Node was among those. About 800 of the restores, and 4,150 of the small
wakes with the fix, were on the busy 32-core machine.

- **Node's crash was at `0x1c5`,** at the same instruction of the stub. So were the spinning guest's crashes, in the few cases where the
  whole guest died and we saw the address. So was a crash that we forced by making Node's table inaccessible over and over.
- **The race was often possible.** We built a sentry that stops when it is about to make the table inaccessible again. It stopped in 13 of
  525 large wakes, in 31 of 34 runs of the test's command, and in none of 269 small wakes. Of 74 ends in the logs of those runs, 71 named
  that stop. We did not keep the other three.
- **The long runs of Node prove nothing by themselves.** Node did not crash without the fix either. Nor did our first spinning guest, whose
  one fault loaded the whole table.

So this was a real bug, it did kill Node, and it is fixed. That it was also the first three crashes is likely, but we have no address for
those. `TestTrampolinesAreNeverShut` failed 15 times of 15 without the fix. The userfaultfd stays on.

To send faults through the sentry again, leave `Descriptor` unset in `newSandbox`.
