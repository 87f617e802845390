# Compressing and parking a guest

2027-01-05. Status: in use.

A sleeping guest keeps its sandbox and its mount, and gives up its memory to a compressed image, in RAM or on the node's disk.
It runs as soon as it is thawed. Its pages come back by prediction, by faults, or in a stream, and the history of its earlier wakes decides which.
A parked TypeScript workspace holds 84 MiB in place of 750. On a busy machine, a wake from there added 6 to 285 ms at the median.

    go test ./internal/sandbox/gvisor/... -run 'Lower|Rungs|Steady|Image|FullDisk|Late'
    go test ./test -run 'Parked|KernelStories/./parked'
    sudo bin/torpor bench workspace --kinds typescript --tiers disk -- --deny-egress 0.0.0.0/0

All figures here are from a shared 32-core machine with a load of 50 to 140, whose one disk others were using too.
So the counts mean more than the times. [docs/benchmarks.md](../docs/benchmarks.md) says how to take the ones that count.

## The problem

To *lower* a guest is to take its memory away into such an image. A guest is *compressed* if the image is in RAM, and *parked* if it is on disk.
An *awake period* is the time from one wake to the next sleep.

The tier `disk` was packs in the node's cache, and was no faster than the store. Each wake restored a sentry (gVisor's kernel), mounted a volume,
and decoded packs at 6 ms of CPU time for each MiB. [Our early experiments](early-experiments.md) gave a real workspace these added times, in ms:

| design | added, p50 (worst) | RAM kept, MiB |
|---|---|---|
| from packs on the node's disk | 1,019 (4,321) | 0 |
| the sentry and the mount stay, and all memory and used files are read back before the guest runs | 379 (754) | 75 |
| the sentry, the mount and the file cache stay, and memory is compressed with s2 on disk | 205 (695) | 265 |
| the sentry, the mount and the file cache stay, and memory is compressed with s2 in RAM | 98 (203) | 400 |
| frozen in RAM | 19 (1,450) | 700 |

Those designs were eager: `echo` waited for all 600 MiB, as the language server did. They also needed huge pages on a private tmpfs.
For a guest that touches little, loading lazily was better (165 ms against 283), and for one that touches much it was worse (501 against 435).
[parking/eager.patch](parking/eager.patch) has their code, against commit 9f51070.

## The design: the guest never waits for the whole image

After a restore, the pager already serves absent pages to a running guest. So a lowering only puts the guest back in that state,
with a faster source for the pages. `internal/sandbox/pager/lower.go` has the three rules that make it safe for a page to become absent again.

- **The sentry removes every host mapping of the guest's,** and maps its memory again under the pager's userfaultfd. The removal is what is needed
  for safety. The new mappings only save time: they take 15 to 25 ms for a workspace, which would otherwise come at the wake.
  Without the removal, the test of random histories fails in its first second.
- **A page is taken only if it matches the digest of what the checkpoint has,** and a page from the image is used only if it matches that digest again.
  So nothing has to track which pieces are out of date, and a caller that lowers an unsaved guest loses nothing. The price is one more pass of hashing.
- **Two parts of the sentry write to guest memory while it is frozen:** the clock's page for the vDSO, and packet rings. They now take a lock that a lowering holds.
  A lowering also keeps pages from being freed, or old contents could come back into a page that had been allocated again.
- **The image is a log of pieces with holes.** A piece that changes is appended, and its old place is punched out. Pieces that change together then lie together,
  one read fetches up to eight, and the offset can be the nonce. We chose 64 KiB by estimate, and tried no other size:
  a fault then reads about 15 KiB of a real heap, and rounding each piece up to 4 KiB wastes about an eighth of the image.
- **The image in RAM is the same file, as a memfd with no encryption.** On Go's heap it would have counted towards the garbage collector's limit.

## Why we do not use huge pages

A huge page cannot be filled while a guest may touch it, so it would have needed the eager design. We timed the ways to fill 512 MiB of a memfd from eight threads
([parking/fill.c.txt](parking/fill.c.txt); six runs each, in ms):

| way | wall time | CPU time | CPU time to touch every page afterwards | to free it |
|---|---|---|---|---|
| `UFFDIO_COPY`, 64 KiB at a time | 67 to 75 | 460 to 560 | 40 to 50, or 135 to 190 if watched | 45 to 75 |
| `pwrite` | 260 to 505 | 290 to 1,680 | as for `UFFDIO_COPY` | as for `UFFDIO_COPY` |
| `MADV_COLLAPSE`, and a copy into the huge page | 175 to 640 | 1,035 to 1,485 | 2 to 14 | 2 |

[Our early experiments](early-experiments.md) filled 464 MiB of huge pages in 23 ms, but with free memory that had just been touched. These machines give free huge pages back to their host,
which is our guess at why they were slow here. Small pages were equally fast after a pause of 4 s. We did not time a private tmpfs again.

## What to load, and when

A whole stream of a workspace's 10,900 pieces (560 MiB, 156 on disk) takes 200 to 260 ms, and more when the disk is busy. Sixteen threads were no faster than eight.
A fault takes 0.3 to 0.5 ms on a quiet disk, and 1 to 4 ms during a stream on a busy one.

A light awake period is one that touches little memory, and a heavy one touches much. We tried three rules for when to stream, and then three for what to predict:

| rule | what happened |
|---|---|
| Stream from the start, if two of the last four awake periods were badly predicted | A workspace was streamed at most wakes. Awake periods that needed 16 unpredicted pieces loaded all 10,900, and their faults queued behind the stream |
| Stream everything after 64 faults, for a guest that lately had a heavy awake period | Light awake periods still set it off, because faults on pieces that were already on their way counted |
| Count only unpredicted faults; first stream what the last eight awake periods used, and the rest only if faults fall outside that | Light awake periods loaded 35 to 300 MiB. [cycle-cpu](cycle-cpu.md) has the rule that replaced this one |
| Predict what two of the last four awake periods used | `full` had 260 faults in each awake period, since a run that it had begun to use was not predicted until its third use |
| Also predict what the last awake period used, and load the next piece beside each fault | 120 faults, but 1,100 pieces were loaded. A workspace loaded 2,000 to 3,500 after each run of its language server |
| Learn, for each pattern of the last four awake periods, how often such a piece is used next | In use. `full` loads 880 pieces, with 110 faults. A workspace loaded 600 to 1,400 in five awake periods of eight, and about 2,800 in the others |

`full` touches 24 MiB and loads 62. Its runs of 64 KiB do not begin where pieces do, so each takes two.

## Results

The TypeScript workspace from `disk`, with the time added to each tool's warm time, in ms. No answer was wrong.

| code | load | wakes | p50 | p90 | worst | RAM kept, MiB | CPU time for a cycle, with the tool's own |
|---|---|---|---|---|---|---|---|
| streaming from the start; the template's files not yet shared | 110 | 16 | 337 | 668 | 1,094 | 98 | 4,377 |
| streaming everything after 64 faults; files shared | 75 to 120 | 24 | 6 | 103 | 159 | 114 | 3,402 |
| counting only unpredicted faults | 50 to 75 | 40 | 66 | 287 | 2,282 | 114 | 2,744 |
| the rules in use, with 16 threads | 85 | 40 | 15 | 216 | 4,066 | 117 | 3,693 |
| the rules in use; the disk was saturated, and pauses took up to 5.7 s | 50 to 80 | 40 | 285 | 781 | 5,067 | 84 | 2,993 |
| the rules in use, with the image in RAM, at the same time as the run on a saturated disk | 50 to 80 | 40 | 237 | 558 | 1,188 | 274 | 2,617 |

The warm times moved with the load too, which is why a median can be near zero. Each worst time over 2 s was the test run, which takes 3 to 8 s by itself.
Frozen in RAM, in the first of these runs, the same workspace added 69 ms at the median and 1,702 at worst, so that is the size of the noise.

`full` from `disk` took 376 ms at the median, and 193 at a quarter of its size on a quieter disk, where the best wake took 162. That is its warm 42 ms,
40 ms for 100 faults, 20 ms for 47 reads of files, and 60 ms that we could not assign. Its sandbox used only 62 ms of CPU time in a cycle, the save included, so that part is waiting.
**So we have not shown a p99 of 150 ms.** A fifth of its memory is new at each request, and those reads go to the disk one after another.

## What it costs

| | TypeScript workspace | `full` |
|---|---|---|
| RAM when parked | 84 MiB: 39 of sentry, 25 of the host's kernel, and 13 of cached metadata | 13 MiB, and up to 32 of cached files |
| image | 156 MiB, for 560 | 428 MiB, for 400 |
| written at the first parking | all of it | all of it |
| written at each later parking | 2 to 45 MiB, and about 14 on average | 9 MiB |
| a lowering, after a light awake period; after a whole stream | 60 to 150 ms; 300 to 900 | 60 ms |
| descriptors; threads | 4,800; 110 | not counted |

A workspace that is parked after each of 2,000 requests in a day writes about 29 GB. A save after a whole stream reads all of memory, as it does for a guest that never slept.

In [our early experiments](early-experiments.md) a parked sentry held 189 MiB. It holds 46 after one collection, and 39 after a second, which empties its pools. The two take 20 ms.
We left its descriptors and threads alone. To close them would bring back the cost of a restore.

## Wrong guesses

- We expected huge pages to be needed, and planned a second, eager path for them. The experiment above made it needless.
- We expected a guest's record to decide between lazy and eager before it runs. For a workspace the last tool says nothing about the next,
  so the record mostly decides how many faults to wait for.
- The pager's mark for a page that is on its way was never cleared, since a page could not become absent again. A slow load from the store could then
  have put old contents into a page that had been freed, reused, saved and lowered meanwhile. `TestALateLoadDoesNotFindItsPageAbsentAgain` holds that rule.
- The working set used to count one sandbox's whole life as one awake period. With parking that life is long, so each lowering now begins a new awake period.
