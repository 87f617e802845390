# Scattered pages and collected heaps

**The problem.** From the store, `full --scatter` and `full --node` had a p99 of 1.2 to 1.8 s, and fetched 190 MiB for a request that
touches 27. We blamed Node's collector, and the pager's filling ahead. Nobody had looked.

Times are from virtual machines with 8 AMD cores unless they say otherwise. Those drift by up to two times within minutes, so trust
the counts, and compare only runs that alternated.

## What a trace showed

We logged each fault, and at each save what was present, prefetched and thought to be used.

**Most of the working set had never been touched.** The pager reads the host's page tables to see what was used. But at a read fault
Linux also maps whichever of the 15 neighbouring pages are in RAM. So once a page had been loaded on a guess, it stayed in the working set
for as long as any neighbour was used. After one fill, the scattered guest "used" 213 MiB, and 83 still after 24 wakes. Node's scavenger
visits the first page of each 256 KiB chunk, and so kept 64 KiB of each for good.

| MiB in one of Node's wakes, of a heap of 500 | |
|---|---|
| counted as used, before | 180 |
| truly touched | 61 |
| of that, not predicted | 8 |
| changed | 22 |
| of that, pages that are new or mostly rewritten | 17 |
| pages in which at most 64 bytes changed | 1.6 |

So the benchmark's 27 MiB touched and 4 changed are what the *request* means to do. The rest is V8's: its young generation, through which
each new string is copied more than once, and its chunks' headers. **No pager can meet the benchmark's 53 and 7.15 MiB for this guest.** The
dead copies are random bytes that we cannot know to be dead. Unchanged, zero and freed pages were already left out, and storing differences would
save a quarter at most.

**A fault spent more time on its way than at the disk.** It went by a signal to the sentry, by a socket to the node, back, to the guest's
host process for an `mmap`, and back again. Medians for the scattered guest, in µs, where the disk alone takes 68:

| | the node loads the page | all the rest, with about 25 of the guest's own work |
|---|---|---|
| through the sentry | 169 | 271 |
| by userfaultfd, and with no copy to the disk cache | 102 | 117 |
| at another moment | 112, 121 | 132, 141 |
| then, looking out for the next fault | 97, 106 | 73, 77 |

## What we do now

The sentry maps restored memory whole, absent pages and all, and 64 mappings at a time. The node registers them with a userfaultfd of that process
(patch 0041, and `pager/watch.go`). That mends three things at once.

- A fault goes from the host's kernel to the node and back. A scattered working set needs no mapping for each page, and Node's 2,000 chunks no fault each.
- Asking for write protection, though we never use it, stops Linux from mapping neighbours. The page tables are then exact, at the price of a minor fault for each page.
- Loading a page no longer makes it used, so a window can be wide, and a fill teaches nothing false.

The danger is new: a hole that nobody watches reads as zeros. So a mapping is inaccessible until it is registered. Pages go in by `UFFDIO_COPY`, since
an interrupted `pwrite` shows zeros for a moment. If files in RAM may get huge pages, we keep to the old way. And a page that the pager did not put there ends the guest.

Smaller things, each measured:

| | before | after |
|---|---|---|
| after a fault, look for the next for 120 µs: scattered p50 | 542, 506 | 478, 435, and less CPU time |
| bridge gaps up to a fifth of the wanted bytes, not two thirds: scattered, MiB fetched | 61 | 48, in a sixth more reads |
| a folder reads 32 ranges at once: scattered, ms to prefetch | 131 | 71, 76 |
| read the page tables before a fork empties them: pages known to be used, of 3,707 | 187 | nearly all. It takes 6 ms for Node |

## The window

[fault-windows/replay.py](fault-windows/replay.py) replays the pages that real wakes missed. Each cell is the faults of a wake, and the MiB in their
windows, some of which would have been prefetched.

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

A probe is a fault that gets one page, to see where the guest goes next. Node reads its strings *downwards*: its scavenger lays them out in reverse.
At 3 ms and 75 MB/s a fault costs as much as 225 KB, and by that sum no wider rule gains on Node. So one rule serves near and far, and no clock enters into it.

It once did. Slow faults fetched the rest of their region, so on a busy machine a first wake fetched 53 MiB where it usually fetched 32. That is gone.
All of memory is still loaded after 2,500 faults in a burst, or more for a large guest, and slow faults can only hold that back.

## What lost

- **[Not prefetching pages that the last stay left out](fault-windows/lapsed-pages.patch),** unless such pages have been coming back. It saves 3 MiB in each
  `full` wake, where they never do. But with two kinds of request it left 22% of pages to faults, not 18%, and real agents are more like that.
- **Loading all of a compressed frame's pages at a fault.** Node made 531 faults against 517. Most of its misses are in raw frames.
- **Compressing only what shrinks by a third.** No change, for the same reason.
- **Direct reads of a folder's ranges, one after another.** 123 ms, against 71 through the page cache.

## Where it stands

`torpor bench full --tiers store --actors 1 --wakes 30 --rate 0`, old (e56d0a8) and new in turn on one machine. The new has other work of that day in it too.
Both were built to skip the floor and the final audit. Every answer was checked.

| | p50 | p99 | first wake | MiB fetched | MiB stored | CPU ms |
|---|---|---|---|---|---|---|
| scattered, old | 801, 879, 830 | 1506, 1382, 1442 | 1260 to 1655 | 195 | 6.6 | 2200 |
| new | 414, 335, 411 | **503**, 449, 483 | 989 to 1028 | 48 | 6.4 | 810 |
| Node, old | 1137, 986, 1445 | 1336, 1243, 1770 | 1844 to 2591 | 191 | 23 | 2830 |
| new | 471, 425, 686 | **563, 527, 789** | 1152 to 1846 | 83 | 23 | 1290 |

**The bar of 500 ms is missed:** narrowly there, and by far on a 32-core machine where the node took 250 µs to load one page.
There, with six actors and three wakes a second, 120 wakes in each run, and no run of the old:

| | p50 | p99 | MiB fetched |
|---|---|---|---|
| scattered | 1000, 907, 1010 | 1393, 1027, 1288 | 49 |
| Node | 1083, 1126, 1255 | 3482, 3954, never | 136, 127, 131 |

What is left:

- **Faults that nothing predicts,** one after another: 1,210 for scattered pages, and 540 for Node, whose own work is 115 ms or more besides.
- **Full collections.** One touches 370 MiB, over two or three wakes. In 300 wakes on a small machine there were two, and the p99 was 1,252. On the large one they came
  within 20 wakes. The wake after one prefetches much that it does not need.
- **Distance.** With a sleep in place of a link of 3 ms and 75 MB/s, the p50 went from 5,665 to 3,385 for Node (6,955 with windows of one page), and from 7,130 to
  5,833 for scattered pages. These guests must wake beside their packs.

## Bugs

A guest now sees a page the moment that it is written. Our first version forgot that at a save, and could lose a change to a page that was still arriving.
A save now waits for those.

In emptying its own page tables, the node could make a concurrent `UFFDIO_COPY` fail, which ended the guest. A stress test showed that 24 times, and not once after the fix.

In the last Node run above, two requests ended in an error, and we kept neither its text nor the node's log. Either that bug or the next could be why.

### The crash

With a full collection in every third request, **one Node guest in 1,550 wakes died of a segmentation fault.** So did two in [a test](steady-tests.md). We feared for its memory.

gVisor rewrites each system call into a jump to a trampoline, and a thread cannot resume from a fault in the middle of one. Node has about 64, on two pages.
At a wake several threads fault on their table at once. If one page was still absent, each fault made the whole table inaccessible for a moment,
under the threads that had gone ahead. gVisor's stub then stops itself by writing to the address `0x1c5`, and the guest gets SIGSEGV. No page was wrong.
The table is now loaded before it is mapped.

That fix came from reading the code, so we put it to the test. The sentry was built to report each fault's address, and 16 VMs of 8 cores were kept short of CPU time.

| crashes | without the fix | with it | no userfaultfd |
|---|---|---|---|
| restores of a guest whose 7 threads spin through a trampoline | **46** of 5,957 | 0 of 6,510 | not run |
| runs of `TestBenchReachesEachTier`'s command | **1** of 187 | 0 of 194 | 0 of 28 |
| [wakes of Node](trampolines/soak.py), with heaps of 16 or 64 MiB and forced collections | 0 of 14,038 | 0 of 24,954 | 0 of 5,446 |
| the same, with 200 or 400 MiB | 0 of 4,071 | 0 of 8,460 | 0 of 1,087 |

Node's answers were all checked, and none was wrong. Without the fix means with just that taken out, but for 747 wakes and 74 runs of an older node, which had the one crash of Node.
About 800 of the restores, and 4,150 of the small wakes with the fix, were on the busy 32-core machine.

- **Node's crash was at `0x1c5`,** at the same instruction of the stub. So were the spinning guest's, in the few where it died whole and we saw the address, and one that we forced by shutting Node's table over and over.
- **The window was often open.** A sentry that stops when it is about to shut the table again did so in 13 of 525 large wakes, in 31 of 34 runs of the test's command, and in none of 269 small wakes.
  Of 74 ends in the logs of those runs, 71 named that stop. We did not keep the other three.
- **The soak alone proves nothing:** it did not crash without the fix either. Nor did our first spinning guest, whose one fault loaded the whole table.

So this was a real bug, it did kill Node, and it is mended. That it was also the first three crashes is likely, but we have no address for those.
`TestTrampolinesAreNeverShut` failed 15 times of 15 without the fix. The userfaultfd stays on.

To go back to the old way, leave `Descriptor` unset in `newSandbox`.
