# Five waits that a wake from packs no longer has

2027-01-08. Status: in use, but for its bulk read of files, which [small-actors](small-actors.md) replaced. The targets for large wakes and for the crowd are missed.

On real machines, a small actor's wake from packs cost 47 ms for its restore, and 35 more in the guest than a running actor's request.
A timeline showed steps that waited for one another with no need, and 31 reads of files in a row. We made five small changes.
A wake of an actor of 8 MiB now takes two thirds of its time. Large wakes gain only the quicker restore, and huge slabs cannot help them from the store.

    sudo bin/torpor bench saves --tiers store    # add --program OLD/bin/torpor for another build

That command's actors have 16 MiB of files, which is too much for the third change. The trial build and its driver are not in the repository.

## The timeline

One Python actor with 4 MiB of memory and 4 MiB in 78 files got `packed`'s requests, each after `pause?drop=true`. It had six cores of a busy virtual machine, and a store in a folder.
The node chose its rule afresh at each wake, so all rows met the same machine. Each is the median of 23 to 29 wakes, in ms, and adds to the row above it.

| rule | restore | in the guest | whole |
|---|---|---|---|
| as it was | 48 | 118 | 187 |
| the sentry decodes its state during the mount (patch 0281) | **35** | 120 | 171 |
| the loop device is set up while the first blocks arrive | **32** | 111 | 156 |
| a small actor's own files are read in bulk | 34 | **74** | 125 |
| a fault's window widens after the first run of pages, and not the fourth | 32 | 77 | 125 |

The last change took such a wake's faults from 12 to 6. That is lost in the noise here, but each is a round trip for a `remote` wake.

**The restore** was the index, then the mount, and then the sentry: 5, 19 and 22 ms. The sentry needs no file until it has decoded its state, so it now gets its folders later, on a socket.
The watch for a hung restore begins only then. Sandboxes of older builds are restored as before.

**Files that are picked at random** were each a trip through the loop device, FUSE and the store, of about 1 ms. A MiB in bulk costs about as much.
So once a guest has waited once for each MiB that its actor has of its own, the node reads the rest. It does that for up to 8 MiB, which bounds the cost in fetched bytes and in cached files.
For `packed`'s 16 MiB, that rule would fire just as the request ends. To fire sooner would have a sleeper cache ten times the files that it had read, so we left it.
The blocks do not count as used, or they would stay in the working set for good.

## The bases of patched pages

A page that changes little keeps its stored base, [wherever that lies](edit-bytes.md#patches). Compaction gathered only the pages that several wakes from packs had used, and a guest that stays in RAM has had none.
Now it also gathers the base of a page that is patched a second time, from the same credit.

| | before | now |
|---|---|---|
| reads for 128 scattered pages after 16 saves, in `TestTheBasesOfPagesThatKeepChangingAreGathered` | 125 | at most 4 |
| reads and faults of a TypeScript workspace's wake after 30 edits | 2,443 and 1,814 | 1,655 and 852 |
| MB that one of its edits stores | 12.0 | 11.9 |

The last two rows are one run each of `torpor bench edits --edits 31 --drop-every 30`. One wake of a language server differs much from the next, so the second row is only a hint.

## Why large wakes do not stream

`full --scatter` makes 1,208 faults in turn, on pages that nothing predicts. At [290 µs each](wakes-from-packs.md) they take 350 ms.
Slabs of 2 MiB would read all of its 400 MiB, which takes 290 ms at this disk's 1,430 MB/s, and 2 s on a link of 200 MB/s. Three such wakes a second would fill the disk.
So from the store, the floor of slabs is about today's time, and a `remote` wake would be far slower. [To load all of memory from the start](wakes-from-packs.md#all-of-memory-from-the-start) had already lost in that way. We did not build them.
A prefetch [already reads from all three copies](remote-wakes.md).

## The crowd, with all of that day's changes

    sudo bin/torpor bench workspace --crowd --dir DIR --keep FILE --actors 54 --duration 0 -- --node-cache 8GiB
    sudo bin/torpor bench workspace --crowd --dir DIR --keep FILE --duration 120s -- --node-cache 8GiB

This is half of [the usual crowd](crowd.md): 54 workspaces on 4 workers, with RAM for half. Each commit had a crowd and warm times of its own, and they ran in turn on a virtual machine of 32 cores that ran nothing else.
Times are added ms. No answer was wrong, no request went unserved, and no actor was rolled back.

| | 2e0e3233 | 7bed0365 |
|---|---|---|
| p50 | 257, 210, 160 | 58, 63, 36 |
| p90 | 1,513, 1,084, 948 | 889, 1,103, 485 |
| p99, against a target of 500 | 5,414, 4,559, 3,109 | **4,536, 2,998, 1,852** |
| p99 of all three runs | 4,769, of 594 requests | **3,705, of 571** |
| requests over 500 | 119 | 76 |

**The target is missed seven times over.** Of the six slowest requests in each of the newer runs, 16 of 18 were test runs, two were builds that had waited over 3 s in the queue, and none woke from `disk`.
Guests that were still on their workers had a p90 of 563 to 1,796, which is no better than the sleepers'. So the wake does not set this tail.
Both commits grew quicker with each run, and the cores waited for the host's for 5 to 580 s in a run. So the gap between the p99s proves little. We took no profile of these runs, and do not know why both are slower than [an earlier crowd](crowd-tail.md).
We did not run `full` against 2e0e3233.

## Not built

- **Shared pages for forks.** Twenty forks of a guest of 400 MiB each got one small request. Frozen, each held 49 MiB, against a target of 25. The source's working set, which each had prefetched, is 24 MiB.
  The sentry maps one memory file, shared, into every process of its guest, so the host cannot copy a page on a write. The sentry would have to do that, from a second file, and the pager, saves and lowerings would have to know of both.
- **A profile-guided build of the sentry.** It can quicken only the sentry's own Go code. A test run's time is mostly the guest's code, polling, and the host's kernel. We did not measure it.
- **Showing a guest fewer processors than it may use.** That had taken a fifth off one test run, whose runner then started fewer workers. But `make -j$(nproc)` would lose half of its processors.

## What lost

| option | result |
|---|---|
| To grow the stack of each new goroutine that reads pages, in one step | The node's copying of stacks fell from 11 ms of a cycle to 8, of about 460. |
| No backoff for gVisor's polling after a wake; polling always | 106 and 98 ms in the guest, against 93, in 24 to 32 wakes each on a swamped machine. |
| To replace a spare sandbox 200 ms later, however few are left | A restore took 33 ms against 37, which is within that run's noise. |
| To read a small actor's files after two waits | 84 ms in the guest against 93. But a guest that reads only two files would fetch 8 MiB. |

## Wrong guesses

- [serial-reads](serial-reads.md) had put the gain of restoring during the mount at 4 ms at most. It left out the filter and the types, which come before the objects.
- We expected a new sentry to be slow because its faults had made gVisor stop polling. It has stopped, but to poll anyway gains nothing.
