# What a cold block costs, when it is on this machine

2027-01-05. Status: in use. The goal of no FUSE round trip for a local block was missed.

Each cold read of an actor's disk is a round trip through the loop device, FUSE and the volume server. We found no safe way to remove it.
So the guest now waits for fewer: small files are read ahead of a tool that goes through a tree, and a wake reads the inodes that it needs.
A cold tree of small files is read 1.4 to 2.8 times as fast on the host. The wakes of `full` and `workspace` gain too little to show through their noise.

    go test ./internal/sandbox/volume ./internal/storage/store/seaweed -run '^$' -bench 'ColdRead|ColdTree'

All figures are from four cores of a shared virtual machine of 32, whose load was 25 to 220, and up to 450 while the first counts were taken. Old and new ran alternately. Trust the counts more than the times.

## Where the time goes

We logged every read of the volumes, and traced context switches with `perf`. `full` reads 50 random files of 53 KiB, one after another.
At the quietest moment that we saw, each took about 1 ms:

| part | µs | how we know |
|---|---|---|
| the round trip, with the image in RAM | 210 | `BenchmarkColdRead`, for 4 KiB |
| the engine, which reads and decrypts the two frames that the file lies in | 350 | the log |
| of which the disk | 110 | a plain read of 128 KiB with `O_DIRECT` |
| gVisor and Python | the rest | the warm request's files took 29 ms in [one-wake](one-wake.md) |

The parts overlap a little, since a small file is read when it is opened.
A round trip wakes five threads in turn: the loop device's worker, the volume server, the node, the server again, and the reader.
When all five happened to run on one processor, a traced trip took 90 µs: 17 to reach the server, 19 there, 25 in the node, 14 in the server again, and 14 to wake the reader.
We take the other 120 µs to be the waking of idle processors. So **all the round trips of `full`'s 50 files come to about 10 ms.**

A workspace from the store was not waiting for its files either. Its template's mount stays, so only its own folders and inodes are cold.
Those stopped it some tens of times in a wake, for about 0.4 ms each. A template that is cold costs far more: the TypeScript workspace made 6,000 reads of its files, and 3,900 of them were one block.

## Designs that lost

| design | a cold 4 KiB, µs | 2,000 small files, ms | verdict |
|---|---|---|---|
| before | 238, 210, 210 | 598, 802, 631 | |
| FUSE is served in the node ([in-the-node.patch](local-blocks/in-the-node.patch)) | 105, 121, 117 | not run | Unsafe |
| the loop device reads through the FUSE file's page cache ([page-cache.patch](local-blocks/page-cache.patch)) | 258, 295, 337, against 341, 178, 257 at that time | 401, 458, 324 | Reads are no longer concurrent |
| **small files are read ahead** | as before | 253, 355, 449 | In use |

**Serving FUSE in the node** halves a round trip, which would be 5 ms of `full`. But the kernel aborts a FUSE connection only when the last descriptor
of `/dev/fuse` is closed, and a killed node cannot close its descriptors while one of its threads waits in `syncfs`. See [file-tree](file-tree.md).
A second process could abort the connection for it, but not if both are killed at once, as systemd does when a stop takes too long. The node could then not be restarted.
The same holds if the node only writes the replies. A thread with a descriptor table of its own would be safe, but it could not call the engine, so it brings the handoff back.

**A page cache under the loop device** is what `FUSE_NOTIFY_STORE` would need, since direct I/O goes past that cache. The loop device then serves one read at a time for each cgroup.
So one read that waits for the store holds up all of the guest's others, and `TestAStalledDeviceHoldsUpNoOther` hangs. Every block is also in RAM twice, and a hit still wakes the loop's worker.
We did not go on to push blocks into it: a block that we can predict is better put in ext4's own cache, where a hit wakes nobody.

We did not try FUSE over io_uring. It needs a setting of the whole host, and it would not remove the server's hop.

## What we changed

**1. Small files are read ahead of a tool that goes through a tree** (`ahead.Neighbours`). ext4 keeps the files of one folder side by side.
At the third miss in a window of 64 blocks, the node asks the kernel for the other small files there. It needs no history, so it serves a tool's first use.
The kernel does the reading, through the file's inode, so a stale guess costs only time. The round trips are still made, but together, at 10 to 15 µs each.

We chose the numbers by replaying the log of a TypeScript workspace, which made 5,986 reads of 150 MiB of its template's files:

| window, in blocks | misses before it is read | reads that are still waited for | MiB read, at most |
|---|---|---|---|
| 32 | 2 | 2,298 | 170 |
| 64 | 2 | 1,896 | 182 |
| **64** | **3** | 2,210 | 176 |
| 64 | 6 | 2,885 | 166 |
| 128 | 3 | 1,830 | 194 |
| 256 | 3 | 1,548 | 227 |

It costs RAM: that template's cache went from 161 to 183 MiB, once for each node. What an actor reads ahead on its own disk counts as its cached files, and is dropped with them.

On the host, in a quieter moment, the 2,000 small files took 227, 181 and 191 ms, against 545, 512 and 502.

These are unmodified tools in a new actor, with `--share-templates=false` so that every file is cold. Each figure is the first run less the second, in ms:

| tool | before | after |
|---|---|---|
| `rg` in the TypeScript project | 639, 604, 382, 772, 386, 754 | 306, 367, 316, 437, 201, 280 |
| `rg` in the Python project | 673, 886, 505, 942, 532, 810 | 453, 574, 547, 559, 636, 518 |
| `rg` in the C++ project and `/usr/include` | 549, 539, 365, 677, 386, 624 | 452, 273, 269, 259, 271, 296 |
| `git status` in the Python project | 1,060, 1,192, 836, 1,244, 785, 903 | 832, 683, 673, 1,026, 1,034, 743 |
| `g++` on one file | 510, 536, 605, 746, 274, 466 | 422, 129, 417, 718, 539, 382 |
| importing `sympy` and `pytest` | 648, 650, 473, 204, 604, 1,075 | 1,089, 500, 575, 406, 844, 341 |

The compiler and the import gain nothing that we can be sure of. Three earlier pairs of runs, on cores that were saturated, showed no clear difference for any tool.
With the template's files cached already, a first `rg` still took 380 ms more than a second in two of the projects, so most of what is left is not the files' data.

**2. A wake reads the inodes that it needs.** It reads 8 MiB of folders and inodes at most, and folders came first. One walk of `node_modules` filled that room,
and from then on the guest waited for the same inode tables at every wake. Now each kind is sure of half. And our own reads no longer count as misses.
They used to bring in their neighbours, so a folder that nobody wanted was read again for ever. These are from the logs of about 20 wakes of the TypeScript workspace from the store, in one run each:

| mean for each wake | before | after |
|---|---|---|
| waits for an inode table | 17.7 | 6.3 |
| reads of folders and inodes, those made ahead included | 225 | 115 |
| MiB that they carry | 9.2 | 8.7 |

**3. A cold read of a local store server's files is cheaper.** It made its buffer twice, and filling the page cache took about as long as the disk did.
A read that a guest waits for now goes past that cache. A prefetch still fills it. The median for 128 KiB, in µs:

| before | with one buffer | and past the cache |
|---|---|---|
| 467, 483, 432 | 385, 476, 383 | 332, 290, 302 |

## What the benchmarks showed

Neither could tell old from new. Each row of `full` is three runs of 30 wakes, with one actor at a quarter of its size, in a closed loop. Times are in ms, unless they say otherwise.

| | before | after |
|---|---|---|
| `full` from the store, p50 | 310, 304, 207 | 282, 214, 269 |
| `full` from the store, p99 | 594, 400, 253 | 443, 382, 328 |
| `full` from `disk`, p50 | 215, 240, 209 | 279, 243, 185 |
| `full` from `disk`, p99 | 322, 425, 300 | 496, 531, 222 |
| `full`, the engine's time for one file, p50 in µs | 437, 496, 366 | 397, 376, 449 |
| TypeScript workspace from the store, added p50 and worst, one run of 21 wakes | 181, 798 | 232, 946 |
| TypeScript workspace from `disk`, the same | 172, 393 | 83, 581 |

The workspace's runs lack change 3. From `disk`, the new one fetched 2.2 MiB for each wake, against 0.9. We do not know whether that is chance.
Neighbours now count towards the cache that a parked guest may keep, so it may be dropped more often.

## Wrong guesses

- We expected the round trips to be most of the 94 ms that our early experiments measured for `full`'s files. They are about a ninth of it.
- We expected the files of one folder to lie in one run. ext4 begins a new run whenever its writer moves to another processor, so on a busy machine a run can be 15 files long.
  Our first test assumed one run, and failed. It also showed that the kernel may read some of a window's inodes after its first files, so a later miss looks again.
