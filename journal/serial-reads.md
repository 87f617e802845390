# What a wake reads from its disk

2027-01-04. Status: in use. [one-wake](one-wake.md) and [shared-files](shared-files.md) have since added to it.

A wake made 354 reads of its file system, nearly all one after another, and each took a slow path through a loop device and FUSE.
The node now asks the host's kernel to read ahead, all at once, the blocks that the actor used after each of its last three wakes.
The reads fell to 267, and two steps of the sandbox's restore became almost free. We have no clean figure for the whole gain in time.

    go test ./internal/sandbox/volume -run ReadAhead
    sudo bin/torpor bench full --tiers store

These reads were measured from packs on the node's disk. The tier `disk` now usually means [a parked guest](parking.md), so the nearest
benchmark is a wake from the store.

## The problem

On a quiet machine a wake from disk in the benchmark `full` took 193 ms, of which the guest's own work was 20 ms. Its file system
made 354 reads, nearly all one after another, though the checkpoint engine had most of them in RAM. The engine answers in about 50 µs.
The trip through the loop device, FUSE and the process that relays the reads takes several times that.

All that follows was measured on a 32-core machine at loads from 12 to 330. Trust the counts. We have no clean figure for the whole gain.

## What the reads were
We logged each read of one wake, for an actor of a quarter of the usual size (5,000 files). Counts are approximate.

| who | reads | the same at each wake? |
|---|---|---|
| the mount | 8 | yes |
| the sentry (gVisor's kernel), opening its files again: inodes and folders | 38 | yes |
| Python and its libraries, faulting in up to 128 KiB at a time | 85 | yes |
| inode tables and folders of the 50 files | 95 | in part |
| the data of the 50 files | 50 | no |

## What we do
After the mount, and while the sentry restores its kernel, we ask the host's kernel to read the blocks that the actor used after each of its
last three wakes (`internal/sandbox/volume/readahead`). It reads them all at once, in pieces of up to 512 KiB, and 32 MiB at most.

The working set lists blocks, but the kernel caches a file's data under the file. We saw three ways to get from a block to its file:

| option | verdict |
|---|---|
| list the sentry's open files, and ask FIEMAP | Not built. They are open only once the restore is over, which is too late. |
| store a list of files in each checkpoint | Not built. A new format, and a walk at each save. |
| **read the inodes that are in the working set** | Chosen. Whoever read a file also read its inode. This needs no new state, and it covers programs that are started afresh, such as `git`. |

Files are opened by handle, and the remaining blocks go to the loop device's own cache. A wrong guess about a block costs only time.

Since then, folders and inodes need to have been used after only one wake: see [one-wake](one-wake.md).

**The set that is read ahead must not grow for ever.** What is read ahead looks used, and we cannot see hits in the page cache. So each wake
leaves out one 64 KiB chunk in 16, at random. If the guest wants that chunk, it costs one read. If not, the chunk has no longer been used
three times in a row, and is no longer read ahead. With two wakes instead of three, we estimate that a guest that reads a random tenth of
its files would have 14% of them read ahead, and not 2%.

**Reading ahead must not end the guest.** A failed read ends the guest, so the engine loads the blocks first, and the kernel is asked only
if that worked.

| for each wake from disk | before | after |
|---|---|---|
| reads, quarter size | 278 | 163 |
| reads after the restore, quarter size, in one logged wake from the store | about 230 | about 75 |
| MiB read, quarter size | 11.2 | 9.9 |
| MiB fetched when the wake is from the store instead | 47.1 | 47.3 |
| reads, full size | 354 | 267 |
| MiB read, full size | 12.7 | 12.7 |

`torpor_faults_total{of="disk"}` also counts the 60 or so reads that are made ahead. Those overlap, so their seconds are no longer time that
the guest waits. The full-size pair also differs by other changes of that day, and by load. Its median went from 344 ms to 273, and its CPU
time did not move. What is left is mostly a file's data, its folder and its inode, which nothing predicts when files are chosen at random.

## The sentry's restore
These times are from gVisor's own timeline, in ms. Each is a difference between best times. "Before" is from about 40 small wakes of `full`,
and "after" from about 25 wakes of `packed`.

| step | before | after | |
|---|---|---|---|
| seccomp and the rest, before the state is read | 2.5 | 2.5 | |
| the processor's features | 4.4 | 0.2 | The first load hashes every savable type. A pool's first sandbox now does that for all. |
| the kernel's objects | 3.5 | 3.7 | |
| clocks and network | 11.4 | 0.3 | See below. |

We first blamed the network for the slowest step, but the cause was the clocks. The sentry writes to the VDSO's page, which was in the bulk
prefetch, so the restore waited for much of that. The page is about to be overwritten, so it is no longer loaded (patch 0040). The mean
`restore` of `full` went from 63 ms to 31, but much of that wait has only moved into the request, which needs the same prefetch. The real
gain is that the rest of the restore overlaps it.

## What we did not keep, or did not try
- **Slowing Go's `sysmon` thread.** A profile gave it half of the relay's CPU time. By the scheduler's own count it was 40 µs of the relay's
  175 µs for each read. With 1 ms of timer slack that fell to 22, and a read of 56 KiB took as long: 364 to 407 µs, against 370 to 427.
- **Restoring the kernel before the mount is done.** It would overlap at most the 4 ms of the kernel's objects, and the sentry wants its
  root before its seccomp filter.
- **Reading the mount's own blocks ahead.** It would save five trips.
- **Less read-ahead of inodes.** Each miss is three requests, but they go together, and `git status` needs them.
- **Holding the prefetch back for the restore.** The request waits for the prefetch anyway.
