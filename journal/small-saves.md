# The CPU time of a small save

2027-01-08. Status: in use.

To save 0.6 MiB cost the whole cluster about 130 ms of CPU time, and the target is a quarter of that.
We halved the bytes that such a save stores, ended most vacuums, and slowed Go's monitor thread in every program. **A save now costs 0.80 of what it did, which is a miss.**
This entry also has the two changes that give guests more RAM.

    sudo bin/torpor bench saves    # add --program OLD/bin/torpor for another build

## Where the time goes

This is `perf record -a -g` on the cgroup of a cluster of four nodes, on eight cores of a busy virtual machine. Twenty small actors got ten requests a second, each followed by a pause.
A figure is ms for each request, less that of a request with no pause. It is one run, after the changes of [edit-bytes](edit-bytes.md) and before the one to the monitor thread.

| | ms |
|---|---|
| **the nodes** | **62** |
| finding the changed pages, among the 45 MiB that are present | 20 |
| patches, compression, the index and compaction | 12 |
| three uploads | 5 |
| handshakes, because the catalog's writer cancelled its reads | 3 |
| calls to the registry | 5 |
| Go's scheduler, monitor and collector | 10 |
| settling the volume | 1 |
| **the registry's members:** a pause, a commit, the next activation, and the note of garbage | **34** |
| of that, Go's scheduler and monitor | 12 |
| **the store servers:** the pack, and the catalog's segments | **33** |
| of that, HTTP and TLS 11, the writes and syncs 6, Go's scheduler and monitor 9, vacuums 2 | |
| **the sentry** | **9** |
| **the volume server** | **2** |

Nothing is large. A save was already one pack. In the whole cycle, a fifth of the samples are in the kernel's switch to a woken thread, or its call to wake one.
SeaweedFS's own work is small beside what any server pays for TLS, syncs and threads, so we did not build a server of our own.
One upload for many actors would spare part of 22 ms, and one commit part of 34. We did not build those either.

## What each change gains

| change | gain for each save | cost |
|---|---|---|
| [Holes](edit-bytes.md#holes) in place of vacuums | Vacuums took 15 ms in the servers' handlers alone, and now take 2. | See that entry. |
| Patches, and later compaction | 1.0 MB stored, and not 2.1. Compression takes 4 ms, and not 11. | To read the bases takes 3 ms. |
| A small buffer for each listing of a volume | 2.5 ms | None. |
| [The monitor thread](../third_party/go/README.md) sleeps for 1 ms | In nodes and members it took 22 ms of each cycle, with the idle cluster's share, and now takes 8. In the servers it took 6. | `make build` no longer shares its compiled packages with the tests, which is 2.5 minutes of CPU time once. |

## Results

These are three alternating runs of `torpor bench saves --tiers unsaved,memory,store --duration 12s` on a quiet machine of 32 cores, with about 96 requests in each tier. No answer was wrong.
CPU time is without the idle cluster's. The newer commit has other work of that day too, but not the nodes' logs. An earlier pair gave 141 ms for a save at 2e0e3233, and 130 at 444f6270.

| | 2e0e3233 | 1ac8d9e5 |
|---|---|---|
| **a save, CPU ms** | 130, 121, 117 | **97, 103, 92** |
| a request and its save, CPU ms | 273, 238, 233 | 190, 220, 202 |
| a cycle from the store, CPU ms | 453, 482, 436 | 352, 411, 369 |
| stored by a cycle from the store, MiB | 2.1, 2.1, 2.0 | 0.9, 0.9, 0.9 |
| a pause that leaves the actor frozen, p50 in ms | 62, 57, 60 | 44, 48, 44 |
| a wake from the store, p50 in ms | 138, 154, 138 | 125, 145, 127 |

Most of the wakes of `packed` are cycles from the store, so these changes cannot give it the four times as many that are its target.

## More RAM for guests

- **A frozen sentry gives back its garbage** after a save, once it has grown by 32 MiB. A frozen workspace then held 828 MiB, against 886 and 894 in two earlier runs, and its sentry 17. It costs two collections in the background, and a small guest never pays that.
- **The node's caches grow half as fast beyond the first GiB** of `--node-memory`. A node of 8 GiB sets aside 1,686 MiB, and not 2,470. Its margin is as before.
  It then holds 224 MiB of unsaved pages before they spill to the disk, and as much of cached frames, and not 448. We have not measured a crowd both ways.
- **Parking** is unchanged. The ladder already parks a guest only if that frees a quarter of its RAM and saves more time than it takes.

## What lost

- **[Waking no second thread](small-saves/lazy-wakeups.patch) for one ready goroutine.** At a load of over 200, a cycle cost 366 ms against 298, and its p50 was 75 ms against 48. That run says little about a quiet machine.
  But the patch relies on the monitor thread to come in time, which is just what a swamped machine denies.
- **Hashing through a mapping** would spare most of 12 ms of copying. It needs no seal, since the filler's mapping turns a hole into a signal. But it gains only if the node keeps its page tables.
  The node's resident size would then include every guest, and the kernel would kill it first. Not built.

## A small wake from the store

That profile is as flat. Of 421 ms for a cycle, with the idle cluster's 54, the nodes take 163, the sandboxes 117, the registry 76, the store servers 54 and the volume server 10.
To start and end a sandbox is 35 of that, to mount and unmount the volume 5, and faults 4. We changed none of those.

## Wrong guesses

- We expected half the bytes to save a third of the time. The cost follows the messages between processes, and hardly their size.

## A crowd, with all of that day's changes

    torpor bench packed --no-hold --nodes 4 --workers 4 --per-worker 12 --scale 0.05 --rate 2 --duration 40s

These are three alternating runs on the quiet machine, each of about 790 requests at 20 a second. Nine in ten woke from packs. No answer was wrong. We did not look for the highest rate.

| | 2e0e3233 | 31a7d376 |
|---|---|---|
| p50, ms | 189, 171, 167 | 171, 163, 171 |
| p99, ms | 318, 401, 301 | 280, 300, 282 |
| CPU ms for a request | 450, 413, 405 | 405, 373, 396 |
| MiB stored for a request | 1.9 | 0.9 |
| `remote` wakes | 96, 111, 95 | 49, 50, 38 |

So the log and the cheaper saves hardly touch a wake from packs. Two thirds of its time is in the guest, and an actor that is already running spends 80 ms there.
A `remote` wake queues for 75 ms, against 16 from `disk`, even with no network between the nodes.
