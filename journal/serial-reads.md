# What a wake reads from its disk

**The problem.** On a quiet machine a `full` wake from disk took 193 ms, of which the guest's own work was 20. Its file system
made 354 reads, nearly all one after another, though the engine had most of them in RAM. The engine answers in about 50 µs.
The trip through loop, FUSE and the relay takes several times that.

All that follows was measured on a 32-core machine at loads from 12 to 330. Trust the counts. We have no clean figure for the whole gain.

## What the reads were
One wake, with each read logged, at a quarter of the size (5,000 files). Counts are approximate.

| who | reads | the same at each wake? |
|---|---|---|
| the mount | 8 | yes |
| the sentry, opening its files again: inodes and folders | 38 | yes |
| Python and its libraries, faulting in up to 128 KiB at a time | 85 | yes |
| inode tables and folders of the 50 files | 95 | in part |
| the data of the 50 files | 50 | no |

## What we do
After the mount, and while the sentry restores its kernel, we ask the host's kernel to read the blocks that each of the last three stays
used (`internal/volume/ahead`). It reads them all at once, in pieces of up to 512 KiB, and 32 MiB at most.

The working set lists blocks, but the kernel caches a file's data under the file. Three ways to get from one to the other:

| option | verdict |
|---|---|
| list the sentry's open files, and ask FIEMAP | Not built. They are open only once the restore is over, which is too late. |
| store a list of files in each checkpoint | Not built. A new format, and a walk at each save. |
| **read the inodes that are in the working set** | Whoever read a file read its inode. No new state, and it covers programs that are started afresh, such as `git`. |

Files are opened by handle, and the remaining blocks go to the loop device's own cache. A wrong guess about a block costs only time.

Since then, folders and inodes need only one stay: see [one-wake](one-wake.md).

**It must not grow for ever.** What is read ahead looks used, and we cannot see hits in the page cache. So each wake leaves out one
64 KiB chunk in 16, at random. If the guest wants it, that is one read. If not, its run of three stays is broken, and it is out. With two stays
instead of three, we reckon that a guest that reads a random tenth of its files would have 14% of them read ahead, not 2%.

**It must not kill.** A failed read ends the guest, so the engine loads the blocks first, and the kernel is asked only if that worked.

| for each wake from disk | before | after |
|---|---|---|
| reads, quarter size | 278 | 163 |
| of which after the restore, in one logged wake from the store | about 230 | about 75 |
| MiB that they carry | 11.2 | 9.9 |
| MiB fetched, from the store instead | 47.1 | 47.3 |
| reads, full size | 354 | 267 |
| MiB that they carry | 12.7 | 12.7 |

`torpor_faults_total{of="disk"}` counts the 60 or so that are made ahead too, and they overlap, so their seconds are no longer a wait.
The full-size pair also differs by other changes of that day, and by load. Its median went from 344 ms to 273, and its CPU time did not move.
What is left is mostly a file's data, its folder and its inode, which nothing predicts when files are chosen at random.

## The sentry's restore
From gVisor's own timeline, in ms. Each is a difference of best times: before, of about 40 small `full` wakes, and after, of about 25 `packed` ones.

| step | before | after | |
|---|---|---|---|
| seccomp and the rest, before the state is read | 2.5 | 2.5 | |
| the processor's features | 4.4 | 0.2 | The first load hashes every savable type. A pool's first sandbox now does that for all. |
| the kernel's objects | 3.5 | 3.7 | |
| clocks and network | 11.4 | 0.3 | See below. |

We took the slow step for the network. It was the clocks: the sentry writes to the VDSO's page, which was in the bulk prefetch, so the
restore waited for much of that. The page is about to be overwritten, so it is no longer loaded (patch 0040). The mean `restore` of `full` went from
63 ms to 31, but much of that wait has only moved into the request, which needs the same prefetch. The real gain is that the rest of the restore overlaps it.

## What we did not keep, or did not try
- **Slowing Go's `sysmon` thread.** A profile gave it half of the relay's CPU time. By the scheduler's own count it was 40 µs of the relay's 175 for
  each read. With 1 ms of timer slack that fell to 22, and a read of 56 KiB took as long: 364 to 407 µs, against 370 to 427.
- **Restoring the kernel before the mount is done.** It would overlap at most the 4 ms of the kernel's objects, and the sentry wants its root before its seccomp filter.
- **Reading the mount's own blocks ahead.** It would save five trips.
- **Less read-ahead of inodes.** Each miss is three requests, but they go together, and `git status` needs them.
- **Holding the prefetch back for the restore.** The request waits for the prefetch anyway.
