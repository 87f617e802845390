# What a heavy wake waits for, once it is swept

2027-01-10. Status: in use.

We traced wakes of 400 MiB on a quiet machine. A sweep kept too few reads in flight, and a fault spent much of its time growing a stack and reading its neighbours' bytes.
With those mended, the p50 of `full` fell from 206 to 180 ms, that of `--scatter` from 305 to 263, and that of `--node` with no collection from 425 to 378.
**On a busier host, `--node` gained as much, `--scatter` won one pair and lost one, and `full` did not gain.** A wake with a collection gained nothing on either.

    journal/heavy-tails/traced.py /tmp/new    # and the same in the old checkout
    sudo journal/heavy-tails/trace.sh /tmp/new 3 full --short --actors 3 --scatter --twin=false --wakes 60

The quiet machine was virtual, with 32 cores (AMD EPYC). The local one gave us five cores (Intel) and a shared disk, at a load of 25 to 100.
Both builds had the tracing. *Old* is 1290e299. Times are in ms, as p50 and worst. **No run is long enough for a p99.**

## Results

Three actors had 400 MiB and 2,000 files each. The builds ran in turn, and every answer and audit was right.

| guest | wakes | old | new | CPU of a cycle, old and new | MiB fetched | target for the p99 |
|---|---|---|---|---|---|---|
| runs | 60 | 206, 240 | **180, 211** | 525, 484 | 43, 42 | 220 |
| `--scatter` | 60 | 305, 366 | **263, 346** | 1,564, 1,543 | 440, 438 | 400 |
| `--node` with no collection | 40 | 425, 684 | **378, 513** | 2,429, 2,652 | 443, 440 | 450 |
| `--node` with one | 10 | 716, 1,222 | **939, 1,289** | | | 700 |
| its twin, which never slept | 10 | 376, 795 | 318, 579 | | | |
| first wakes: runs | 3 | 398, 436 | 353, 392 | | | |
| first wakes: `--scatter` | 3 | 376, 393 | 362, 370 | | | |

These later pairs had the final code, which decodes on 16 processors at most, and no twin. Their host stole time, as the last column says.

| guest | wakes | old | new | CPU of a cycle | pause, p50 | stolen, % |
|---|---|---|---|---|---|---|
| runs | 36 | 222, 244 | 224, 251 | 550, 574 | 70, 74 | 0, 0 |
| `--scatter` | 36 | 299, 410 | **352, 602** | 1,511, 1,860 | 136, 202 | 0, 4.1 |
| `--scatter` | 36 | 363, 467 | 315, 361 | 1,707, 1,779 | 165, 201 | 1.4, 1.4 |
| `--node`, all | 50 | 614, 2,132 | 512, 1,529 | 2,943, 2,997 | 323, 341 | 2.4, 3.9 |
| `--node`, all | 50 | 571, 1,567 | 453, 1,270 | 2,906, 2,901 | 318, 323 | 1.2, 0.5 |
| `--node`, all | 50 | 594, 1,600 | 484, **1,749** | 2,844, 2,852 | 296, 317 | 0.5, 0.1 |

In the last pair, a wake with a collection had a p50 of 858 and 840. A pause is slower in each of these pairs, perhaps since the next actor's deeper sweep overlaps it.

**The host decides more than these changes do.** The old build is also far quicker in the first table than in [its last figures](figures-of-format-10.md), which had six actors and other benchmarks on the disk.
Our two runs of a workspace were cut short by our own time limit, so they compare nothing.

## Where the time goes

These are medians on the quiet machine, from the request's arrival.

| | runs, old | new | `--scatter`, old | new | `--node`, old | new |
|---|---|---|---|---|---|---|
| the first long read begins | 11 | 9 | 31 | 21 | 40 | 29 |
| the restore has ended | 32 | 28 | 43 | 39 | 53 | 56 |
| the working set or the sweep has ended | 31 | 29 | 191 | 161 | 226 | 194 |
| the answer | 205 | 180 | 309 | 262 | 442 | 393 |
| the node's time in 90 faults of memory | 37 | 32 | | | | |
| the node's time in 86 reads of files | 30 | 23 | 31 | 27 | 36 | 35 |

## The roofline

The disk gives 3.3 GB/s, with 11 reads in flight. So 440 MiB take 140 ms, **which is what the sweep of `--scatter` now takes.**
It could begin 15 ms sooner at most, since the manifest and the leaves come first. The guest needs pages from everywhere, so it reaches its files only as the sweep ends.
Those and its writes then take 100 ms. So the limit for this design is about 240, and only fewer bytes or a quicker disk can lower it much.

A light wake makes 140 reads in a row that nothing can foresee, at 0.2 ms of the disk's time each. With the restore and the guest's own 55 ms, that is 110.
This is one cold file of 52 KiB on the local machine, by the scheduler's trace, before the changes:

| from | µs |
|---|---|
| the sentry's read, through the loop device and the volume server, to the node | 100 |
| the node, until it asks the disk | 220 |
| the disk, for 104 KiB | 170 |
| the node, until it has replied | 190 |
| back to the sentry | 110 |
| the guest, until its next read | 280 |

## What each change gains by itself

| change | without | with | where |
|---|---|---|---|
| 14 reads in flight and 32 buffers, in place of 6 and 16: `--scatter` | 333, 444 | 278, 336 | quiet, 90 wakes each |
| the same: `--node` with no collection | 373, 509 | 344, 462 | quiet, 48 wakes each |
| the same: `--node` with one | 666, 1,108 | 790, 1,054 | quiet, 12 wakes each |
| The index is searched once for each group of pages: from the sweep's decision to its first read | 20 | 9 | local |
| Compressed stretches are mixed with plain ones: the end of a Node guest's sweep | 262 | 251 | local, and within the noise |
| A fault's goroutine gets its stack at once: the node's time in growing stacks, in a cycle | 12 | 7 | local, by `perf` |
| A file's last page is stored beside the rest: KiB read for 52 | 104 to 112 | at most 56 | by the trace, and by its test |
| the last two together: `full`, p50 | 200 | 166 | local, one run each |

The last page of a file that does not compress is mostly zeros. It went into a frame after the other 15 pages of its group, which are another file's.
Files that are already stored keep their places until they are rewritten.

**A sweep now begins once the faults have cost a whole one.** The bar was twice the faults of the actor's light periods, which could be 2.4 sweeps.
A workspace's wake on the local machine had 1,759 faults, and began its sweep after 891 ms. The rule's gain is computed, and not measured.

**A chunk of files that has not come in a second gives up its turn.** Three actors whose packs could not be reached had [held all twelve](breaking-file-sweeps.md).
A timeout would also have ended the sweeps of a machine that is only slow.

## Wrong guesses

- **We thought that the sweep waited for the lease and the restore.** It begins 12 ms after the request, beside both. Planning then took longer than all that came before it.
- We expected saves to make the tail. On a quiet disk the worst `--scatter` wake was 30 ms behind the median at the end of its sweep, with six puts beside it.
  On the shared disk, slow wakes were slow reads.
- We expected idle processors to be slow to wake. With a spinner of the idle class on each, `full` was slower: 297 against 203.
- We meant to map a collecting guest's pages for it, with `UFFDIO_CONTINUE`. Its page faults took about 35 ms of such a wake on the local machine, so we did not build that.
- We expected inode tables and folders to be half of the cold reads. After a few wakes the history has them, and 50 of about 55 are files' contents.
- We expected a template's files to slow a workspace. Its 115 reads of files took 29 ms in all, and its sweep was bound by decoding.

## What stands in the way

- **A collection after a wake can take twice its twin's time,** after the sweep has ended and the guest is no longer watched. We do not know why.
  Both runs that decoded on up to 31 processors had the higher p50 there, in a dozen wakes each. Such a wake overlaps the next actor's sweep, so the bound is 16 again.
- A real heap's faults take 0.6 ms each, and its sweep is short on many processors. So the rule begins that sweep about twice as late as it should.
- Far sweeps are [as they were](far-sweeps.md), but a link must now carry 2 Gbit/s for them, where 1 did. At 1 Gbit/s they had gained nothing.

## A test that counted on waste

`TestBenchCapsTheStore` wanted a cold wake to fetch at least the 4,018,072 bytes that a request touches. With a file's end stored beside it, one fetched 3,962,345.
Six of the touched files are overwritten unread, so only their neighbours' bytes had made up the difference. The test now wants all that a request reads.
