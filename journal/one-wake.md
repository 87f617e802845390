# Where one wake's time went

2027-01-04. Status: in use. Its figures for the tier `disk` are older than [parking](parking.md).

A wake from the store had a p99 of over 500 ms, and we did not know what the guest was waiting for.
A timeline of one wake showed about 180 waits in a row, most of whose time was ours and not the disk's. We made six changes.
The p99 fell to between 238 and 292 ms. That meets the target of 500 ms, and misses the goal of 200 ms.

    sudo bin/torpor bench full --tiers store --wakes 90

The code that logged the timeline is not in the repository. The command repeats the result.

## The problem

`torpor bench full` from the store had a p99 of 516 to 583 ms on a quiet machine, where the guest's own work takes 50 to 60 ms.
We knew the counts of faults and reads, but not what the guest was waiting for at each moment.

## The timeline

We logged every fault, read and step of a node, had the guest note when each part of its request ended, and traced system calls and context
switches for a few wakes. The table gives medians in ms, for one actor of half the usual size, on a quiet virtual machine of 32 AMD cores.
Each column is one run.

| step of the wake | before | after changes 1 to 4, and a lighter volume server | warm |
|---|---|---|---|
| the sandbox is restored, at | 51 | 50 | |
| the prefetch of memory has ended, at | 83 | 54 | |
| the guest begins its request, at | 104 | 71 | |
| reading memory takes | 133 | 81 | 8 |
| the part of reading memory that is spent in the pager, for 90 faults | 69 | 31 | |
| reading 50 files takes | 141 | 84 | 29 |
| the part of reading files that is spent in the checkpoint engine | 45, for 89 reads | 21, for 61 | |
| writing takes | 20 | 17 | 10 |

Two thirds of the wake was some 180 waits, one after another, for places that no history predicts. The disk takes about 0.1 ms over each.
**The rest of each wait was spent in our code,** and much of that in waking threads. At best, that takes 10 µs in the thread that wakes
another, and 25 µs more until the other runs.

## What we changed

1. **A store in a folder reads its packs with `O_DIRECT`.** We used to read them and then drop the file from the page cache. The trace
   showed the drop waking a kernel thread on each processor that held one of its pages, and waiting for them all, in the middle of a fault.
2. **The disk cache is not asked for what it lacks, and gets no copy of what is on the same disk.** The cache had no record of which parts
   of a pack it held, so a miss read a hole in its file, and each wake read 45 MiB of zeros. Then 50 MiB were written back to it, beside the
   store's own copy, for 85 ms of CPU time. The price is that such a node's `disk` tier reads the store's files, and counts them as fetched.
   A `--store` elsewhere is still cached.
3. **Prefetched pages are written side by side.** The pager held its lock over each write, and the kernel has another lock for the file.
   Filling 35 MiB took 28 to 33 ms with `pwrite` from 8 threads, and 8 to 10 ms with `UFFDIO_COPY`, which takes neither lock (32 cores, very
   busy). On a machine of 8 cores it was 38 to 45 ms against 19 to 36 ms.
4. **Folders and inodes are read ahead once they have been used after one wake, and not after three in a row.** A folder serves a hundred
   files, so it is wanted again even when those files are not. At full size that took the request's reads from 131 to 69. One chunk in 16 is
   still [left out](serial-reads.md), so that unused ones are forgotten, and at most 8 MiB are read in this way.
5. **A small file is read when it is opened** (patch 0031). Python makes several system calls between `open` and `read`, and the disk now
   works meanwhile. With the patch on at every other wake, the files took 72 ms with it and 91 ms without.
6. **The first 50 ms were short of processors, not of bytes.** A local prefetch keeps 16 reads open in place of 48, and takes compressed
   frames first, since those hold the interpreter. On 8 cores, with the rule changed at each wake, the restore ended at 35 ms against 51,
   but the request began only 6 ms sooner. Also, the index's leaves are now decoded on several processors, and the read-ahead is planned
   during the mount. We did not time those two apart.

Memory faults also stopped passing through the sentry on the same day (patch 0041). The result includes that, and all else that changed
meanwhile.

## The result

We ran `torpor bench full --tiers store --wakes 90`, with six actors and three wakes a second. The old and the new code ran alternately on
one quiet machine of 32 AMD cores. To save time, both were built without the measurement of [the floor](peer-and-floor.md) and the final
check of every byte. Times are in ms, and three figures are three runs. Each of the 108 answers of a run was checked.

| wakes from the store | before (e56d0a8) | after |
|---|---|---|
| p50 | 352, 421, 466 | 213, 215, 218 |
| p99, against a target of 500 and a goal of 200 | 475, 494, 521 | 238, 264, 292 |
| the first wake after filling, p50 | 961, 870, 1,098 | 454, 555, 514 |
| pause p99 | 114, 115, 110 | 70, 82, 82 |
| CPU | 901, 913, 968 | 586, 599, 617 |
| fetched, MiB | 43 | 44 |

The goal is still missed. About 60 ms pass before the request begins, 68 go to memory and 72 to files.

## The other targets

These runs were of commit 53b1b2c, on machines of 8 cores that share their hosts, with two actors and 60 wakes for each cell. Times are in
ms. The warm time, which is that of a request with no wake, was 41, 41 and 36 ms.

| what is measured | target | three runs | verdict |
|---|---|---|---|
| from the store, p99 | 500 | 319, 305, 301 (p50 221, 237, 244) | met |
| from disk, p99 | 200 | 217, 302, 289 | **missed**: it waits for as many reads in a row as a wake from the store |
| from RAM, p99 above the warm time | 25 | 33, 48, 38 | **missed**. A running actor's p99 was 22 to 43 above it too |
| running, p50 above the warm time | 5 | 7.8, 7.5, 7.2 | **missed**: 2.7 of it is the registry's write |
| times faster than [unpatched gVisor](peer-and-floor.md) | 5 | 6.1, 5.9, 5.3 | met |
| `--scale 1,4`, the wake p50 of an actor of four times the size, over that of the usual one | 1.2 | 1.30, 1.26, 1.25 | **missed** |
| `--scale 1,4`, the pause p50 of an actor of four times the size, over that of the usual one | 1.2 | 1.15, 1.11, 1.16 | met |

`--scale 1,4` wakes the two sizes in turn, so changes in the machine's speed no longer decide that ratio. The second run was also logging
the timeline. The larger actor has 20 MiB of inodes and 800 folders, so its request made 175 reads against 77, and its files took 71 ms
against 48. Its mount took 20 ms against 8. Putting off the reading of the index leaves that it does not need at once gained only 3 ms in
210, so we did not keep that.

**We also ran on four machines,** with a round trip of 1.1 to 1.5 ms, and the benchmark on one of them. One actor got each request after the
last was answered, with 30 wakes for each cell and the store's page cache warm. An actor's *group* is the three machines that hold its
packs. Two figures are two runs.

| what is measured | links held to 75 MB/s | links left alone |
|---|---|---|
| from the store, p99 | 294, 359 | 259, 262 |
| moved within its group, p99 | 467, 284 | 335, 288 |
| moved outside its group, p50 | 1,283, 1,281 | 835, 853 |
| the link as the benchmark measured it, MB/s | 58, 68 | 158, 140 |
| moved outside its group, p50 over the floor, against a target of 1.5 | 2.5, 2.8: **missed** | 3.7, 3.7: **missed** |
| pause from the store's tier, p50 | 311, 355 | 107, 101 |
| pause from the store's tier, p99, against a target of 300 | 805, 660: **missed** | 325, 307: **missed** |

A first run, with two actors and delay added up to a round trip of 4.5 to 7 ms, could not keep up with 0.8 moves a second: its p50 outside
the group was 2,249 ms.

The benchmark's measurement of the link, for the floor, used to give 190 to 310 MB/s where we expected 75. That run took the best of three
tries, on a fifth machine, and had no cap, so it may well have been true of that link. The benchmark now takes the median of five, and says
so when it is not on a machine of the store. On a link with a known cap, it gives a figure below the cap. The floor counts no round trips,
but a move makes about 140 one after another, and they wait behind a prefetch of 33 MiB.

The slowest pauses take 200 ms more than the usual, which is TCP's shortest retransmission timeout. We tried two settings of the hosts, each
for one run of 150 pauses of a small actor. With `cubic` in place of `bbr`, the p50 was 99 and the p99 327. With
`net.ipv4.tcp_rto_min_us=20000` they were 120 and 249. That is a hint and not a result, so Torpor sets neither.

## Wrong guesses

- **That spinning would save the wake-ups.** gVisor's two sides poll for 40 µs before they sleep. With that at 200 µs and always on, a warm
  guest read its files in 9 ms against 29 ms. But in a wake, whose waits are longer, it made no difference: 92 against 84 on 32 cores, and
  47 against 47 on 8.
- **That the node's garbage collector was in the way.** It takes 15 ms of CPU time in the first 50 ms. With it off for every fifth wake,
  those ended at 184 ms, and the others at 183.
- **That the prefetch waited for the disk.** With 4 reads open it ended at 66 ms, and with 48 at 56. The prefetch is busy copying, decoding
  and allocating, which take over 200 ms of CPU time.

We did not try serving the loop device without the second process that relays its reads, or serving it in the kernel with `ublk`, which
these hosts lack.
