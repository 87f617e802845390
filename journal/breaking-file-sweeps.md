# Trying to break the sweeps of files

2027-01-10. Status: a record. Its mends are in use.

A second reader tried [file sweeps](file-sweeps.md), [far sweeps](far-sweeps.md), the pipelined save and concurrent spills. No byte was ever wrong.
But a sweep cost five times the processor time that it should, and three kinds of guest were swept that should not be.
With the mends, reading 20,000 cold files costs the node 3.3 to 3.9 s of processor time, against 17.

    sudo unshare -n sh -c 'ip link set lo up; journal/file-sweeps/drive.py bin/torpor build/python.tar 1 1 20000 53688 cold:in-order cold:shuffled cold:some?600'

All figures are from four cores of a machine whose load was 100 to 350. Trust the counts and the processor time, and not the waits.

## What broke

**The index was walked for each run of swept blocks.** The history remembers swept blocks only for a small actor, and to tell that took up to 16,384 look-ups.
That came after the author's measurements, and was 56% of a profile of the node. It is now done once for each 2 MiB, with one look-up for each change of pack. It has no test, since it only cost time.

| 20,000 files, two runs each, in turn | the request, before | after | the node's processor time, before | after |
|---|---|---|---|---|
| in order | 7.8, 6.6 s | 3.8, 4.4 | 17.2, 17.2 | 3.9, 3.3 |
| at random | 9.5, 8.5 | 7.0, 5.6 | 17.7, 16.5 | 4.4, 3.7 |
| 600 at random | 1.9, 1.9 | 1.4, 0.9 | 4.7, 5.1 | 0.8, 0.7 |

"After" has all of the mends. The last row fetched 329 and 368 MiB before its answer, and now fetches 74 and 76.

**Requests of 50 files each paid for the whole disk.** A sleeping actor was not swept. But an awake one's misses added up while its requests came within 250 ms of each other.
From the fourth request on, each cost 0.1 to 0.8 s of the node's time, until all 1 GiB had been read. Now a request's misses must pay by themselves, and each of 60 such requests reads about 3 MiB, for 0.04 s.
The price is that a guest which reads all of its files at random, a few for each request, is not swept. Nor is one that does so while it is polled many times a second.
We did not choose a shorter gap, since a client's next request can come sooner than a miss takes.

**A small actor that did not fit was swept at every request.** One miss paid for all of its files, so it evicted what the last request had swept. In 20 requests, 267 chunks were swept of a disk of 62.
That needs over 32 MiB of files, and a node with no RAM to spare. A small actor's sweep now evicts nothing, and once its room is full it is judged as a large one is.

**The guest that a template is made of was swept.** All of its files count as its own, so Python's boot loaded 112 MiB, which is the whole template.
Swept blocks do not count as used, so a warm template's list for its actors could lose files too. We only read that last part. Such a guest now has no sweeper.

**600 random files paid for 1 GiB even while processors were short.** A miss takes about 0.5 ms of processor time, and the 3 MiB that it paid for take 9.
While processors are idle for under a third of the time, a miss now pays for a quarter as much. A guest that reads everything then has up to four times the misses, by the rule. With idle processors the 600 still pay for it all.

## What held

A guest of three threads read thousands of files, and compared each byte with its model. Meanwhile it rewrote, replaced, renamed, extended, truncated and mapped them, with and without syncs.

| between and during its requests | |
|---|---|
| drops, parks, a park or a drop in the middle of a sweep, forks, snapshots, rewinds and a larger disk | 38 rounds on one node, with 4,000 files |
| the same through store servers, one of which is stopped now and then, with `--memory 128MiB` | 33 rounds on four nodes, with 3,000 files |
| an actor that slept under fb5f72e0; a disk cache that was overwritten and truncated; each server stopped during a far sweep, and one killed | no read of 160 MiB took over 2 s |
| four such guests of 300 MiB at once, with `--node-memory 768MiB` in a cgroup of 1 GiB | the peak was 748 MiB, and nobody was rolled back |

`TestAFillBringsAllMemoryAndTheFilesOfEarlierStays` passed 11 times of 11, and its fills loaded 57 MiB or more of the 51 that it waits for.
It needs its actor to count as small, which is up to 16,384 blocks. The count was 14,084 at each of 271 chunks. It would be up to 17,621 if no leaf had been read, but a sweep reads those of the inode tables first.

## The tests

We planted five bugs. The tests caught a sweep that ignores writes, and a folder that does not sync. They missed a buffer that is not cleared, which would have shown one actor another's bytes, and a repair that overlaps a spill.
Each of those now has a test. **No test notices if a discard is not passed to the sweeper.** The kernel does not read a block that is free.

| changed test | verdict |
|---|---|
| `TestOwnListsFewPagesAndNoneOfTheTemplates` | As strict. Its two halves are now `TestOwnListsNoneOfTheTemplatesPages` and `TestALargeSpaceHasNoSweepOfItsOwnPages`. |
| the twin's `compare` | Stricter. It loads as before, and then sweeps. |
| `TestFoldersAreReadAheadOfAWalk` | The same, with a helper renamed. |
| the planted `folder-never-syncs-a-pack` | As strict. Its test still fails with it. |

## Only read

The order of the pipelined save, `writeout`, the writing behind of spills and caches, and the store server's patch. We did not hang a cache's disk, or run the fault scenarios.
All of a node's sweeps of files share twelve buffers, so three actors whose packs cannot be reached stop the others' sweeps. Those then read each file as they need it.
