# Sweeping a heavy guest's memory

2027-01-10. Status: in use.

A guest that uses its memory all over waited for a thousand faults, one after another, while a load of all 400 MiB costs as much as 400.
A large load now reads the packs in their own order into huge pages, and an actor's history says whether to load everything at once.
A first wake of a Node guest fell from 1.9 s to between 0.6 and 0.9, and one with a collection from 1.3 to 0.7. It fetches two to eight times the bytes, and the disk is now the limit.

    sudo bin/torpor bench full --short --node --twin=false --program OLD/bin/torpor    # then without --program; --scatter likewise

The machine was virtual, and we had 6 of its 32 cores. Seven other jobs shared its disk, at a load of 50, and the host took up to 23% of the cores' time.
**No run is long enough for a p99.** Times are ms. *Old* is fb5f72e0.

## The roofline

A prototype on b213b34e measured each step for 400 MiB on eight threads. Each cell is wall time, then processor time.

| step | way | ms |
|---|---|---|
| read, cold | direct, into small pages | 196 to 289; 34 to 54 |
| | direct, **into huge pages** | **78 to 104**; 11 to 21 |
| | through the page cache | 207; 269 |
| decrypt | frames of 4 KiB, and of 64 KiB | 20; 151, and 21; 166 |
| decrypt and decode a heap | s2, and zstd | 45; 341, and 66; 510 |
| digests | | 4; 30 |
| install | `UFFDIO_COPY` of 4 KiB, and of 2 MiB | 78; 601, and 72; 569 |
| | stores to huge pages: just freed, and free for 3 s | 21; 145, and 107; 825 |
| one guest thread touches every page | watched, and not watched | 184, and 30 |
| all steps, cold | `UFFDIO_COPY`, and huge pages | 157; 595, and 130; 287 |

So larger frames, larger copies, another codec and dropping the digests each gain little. In the prototype, huge pages for the *reads* took random bytes from 1.3 to 2.9 GB/s.
Decoding on every processor, and not on half, took a heap from 1.9 to 2.7.

The limit for a heavy wake is the sweep and then the guest's own time, since the guest needs pages from everywhere and gets little done meanwhile.
With a quiet disk that is 130 + 50 for `--scatter`, 130 + 115 for `--node`, and 130 + 285 with a full collection.

## The design

- **One bulk path.** `Space.Load` sweeps any 4 MiB or more of memory: a working set, a matched period, a fill, or everything. The pager hands over the whole list.
  Its batches are gone, and so is the rule that filled memory after a burst of 2,500 quick faults.
- **The short way has no error handling of its own.** It tries one copy, once. Whatever is sparse, damaged or late goes to the reader that serves faults.
- **The rule counts, and does not time.** [`sweep_rule.go`](../internal/storage/checkpoint/sweep_rule.go) has it. It needs no new field: the history already says which pages each of the last periods touched.
- **Admission.** A node's buffers go to the sweep that would end first, so two sweeps do not both run late. One processor is left to faults. A sweep needs RAM to spare, and a save ends it.
  A disk that has given sweeps under 800 MB/s raises the bar in proportion. A guest that is swept at every wake is parked with no image.

## Results

Each row is one run of `full` from the store, with two or three actors. The runs were minutes apart on a machine whose load kept changing, so only large differences mean anything.

| guest | build | wakes, and rate | p50 | worst | first wake | pause | CPU | MiB fetched | the machine |
|---|---|---|---|---|---|---|---|---|---|
| runs | old | 30 at 1.5/s | 187 | 203 | 270 | 60 | 436 | 44 | quiet |
| runs | the first version | 20 at 1.5/s | 197 | 590 | 417 | 75 | 478 | 43 | a lease took 158 |
| `--scatter` | old | 30 at 1.5/s | 401 | 493 | 843 | 113 | 807 | 54 | quiet |
| `--scatter` | the first version | 16 at 1.5/s | 355 | 435 | 453 | 232 | 1,251 | 421 | fairly quiet |
| `--scatter` | staying watched | 32 at 1.4/s | 403 | 569 | 407 | 134 | 1,462 | 453 | a busy disk |
| `--node` | old | 30 at 1.5/s | 804 | 1,817 | 1,871 | 272 | 1,897 | 179 | fairly quiet |
| `--node` | new, before its last rules | 26 at 1/s | 475 | 975 | 726 | 274 | 2,223 | 394 | fairly quiet |
| `--node` | new | 40 at 1.5/s | **1,533** | **2,664** | 2,543 | 563 | 2,727 | 437 | a load of over 100; the old build's run then did not end in 110 s |
| `--node` | new | 20 at 1/s | **909** | 1,473 | 905 | 559 | 2,853 | 452 | 8.8% stolen |
| `--node` | old, straight after | 20 at 1/s | 652 | 2,064 | 3,177 | 212 | 1,898 | 180 | none stolen |

With a collection, the p50 was 1,273 and 1,464 in the old runs, and 709, 1,821 and 1,182 in the new ones.
**The targets of 400 for `--scatter` and 700 for `--node` at p99 are not shown.** On this disk a sweep gains `--scatter` little at the median, for half as much processor time again.
Not measured: a quiet machine, a real workspace, a capped link, and parking with no image, which the prototype took from 574 to 308 for `--scatter`.

## What each step gains

| step | without | with |
|---|---|---|
| a sweep after a third of its cost in faults: a first wake, `--scatter` | 843 | 350 to 450 |
| the same, `--node` | 1,871 | 600 to 750 |
| a sweep from the start, `--scatter`, p50 and worst | 412, 732 | 355, 435 |
| the same, `--node` with no collection, wakes of one run | 569 to 647 | 430 to 505 |
| staying watched: the pages that `--scatter` seems to use, and its working set | 61,000 and 69,000 | 8,000 and 9,000 |
| freeing pages after the pause, with the row above: a pause of `--scatter`, p50 | 213 to 232 | 108 to 152 |
| not waiting for the patches: from a `--node` wake's start to its sweep's | 36 to 63 | 26 to 37 |

These variants took turns on the same actors of `--scatter`, with 7 to 11 wakes each. Each cell is the median from the restore to the answer, in two runs.

| variant | ms | faults served during the sweep |
|---|---|---|
| 12 reads in flight, and the working set first | 571, 412 | 40, 42 |
| 12 reads in flight, in the packs' order alone | 545, 384 | 85, 80 |
| 4 reads in flight, and the working set first | 570, 366 | 119, 120 |
| 2 reads in flight, and the working set first | 718 | 227 |
| as the first, and no longer watched after the sweep | 408 in the second run | 47 |

A fault took 5 ms behind twelve reads, and 1.5 to 2 ms behind four, at the same rate of the sweep. So six are in flight, and two while another guest has faults.
We did not measure what that gains for the other guest.

## Where the time goes

This is one cycle's processor time, by `perf`.

| | `--scatter` | `--node` |
|---|---|---|
| `UFFDIO_COPY`: allocate, charge and copy | 255 | 270 |
| decrypt and decode | 210 | 320 |
| digests at the install, and the rest of the sweep | 95 | 110 |
| the cut, which reads and sums every present page | 160 | 180 |
| freeing the pages | 75 | 85 |
| the sandbox, with the guest's own work | 175 | 325 |
| all | 1,250 | 2,220 |

**The disk is the bottleneck here.** A sweep of `--scatter` made 500 reads, which took 2,400 to 3,300 ms in all, while decoding and installing took 550 to 650 on five threads.
It ended 300 to 400 ms after the restore began, which is 1.1 to 1.6 GB/s, and the guest answered 70 to 80 ms later. When the disk was quieter, the same sweep took 165 to 180.
On a quiet disk the processors come next: 560 to 1,000 ms of work for each sweep.

## What lost, and wrong guesses

- **A third of a sweep is too soon for a guest that reads in runs.** Its first wake has 380 faults of 16 pages each, and went from 270 ms and 35 MiB to 417 ms and 416 MiB.
  So the first 480 faults of several pages are not counted. That guest has about 45 others, against a bar of 128.
  That delayed the first sweep of a Node guest, so it holds only while a guest has under 48 MiB in RAM.
- **A guest of 50 MiB looked heavy,** since an ordinary request uses half of it. No guest of under 100 MiB is now swept from the start by this rule.
- **A guest that is no longer watched forgets that it is heavy.** The kernel maps 16 pages at each touch, so a heap's working set grew to 55,000 pages, few pages were new, and the next wake was lazy and took 1,200 to 2,000 faults.
  The guest now stays watched until its page tables grow as quickly as in a walk over its heap. A collection shows that in about 100 ms.
- **A late sweep is the worst of both.** With the bar at twice a sweep, `--scatter` had 1,600 reads and then swept anyway. With the bar at 1.5 and at 1.2, `--node` crossed it every few wakes, and its lazy wakes were its slowest.
  Three periods in a row at 0.75 now count as heavy. A guest with some light requests, as a workspace has, does not meet that.
- **The working set first** gained nothing, as the table shows. The guest needs a fifth of its pages from anywhere.
- The first version hung. A sweep's threads waited for a patch while they held every turn to decode, and the patch needed one. Sweeps now have their own turns, wait for nothing while they hold one, and give up on a turn or a buffer that does not come.
- `unix.Munmap` holds a lock of the whole process. When the last reference to 400 MiB went with a mapping, the next restore waited for it. The pages now go with a descriptor.

## Not built

- **Huge pages for the guest.** In the prototype they saved a quarter of a cycle's processor time and no waiting: 308 against 303 for `--scatter`, and 396 against 394 for `--node`. An unfilled one shows zeros, so the guest would have to wait behind a gate.
  They would remove most of the first and the fifth row above.
- **Tracking writes, to spare the cut.** The sentry writes a guest's pages through its own mappings, and a guest's mappings come and go with their marks. So no page table tells exactly what has changed. The cut takes 30 to 70 ms, after the answer.
- **Sweeping a light guest.** The prototype took `full` from 222 to 252 ms, for nine times the bytes.
