# Our early experiments

2027-01-05. Status: a record of measurements. Torpor does not build or use any of these prototypes.

We needed figures before we chose a sandbox, a file system, a registry and a store, and again before we tried to make real workspaces wake faster.
So we built throw-away prototypes in two rounds, and measured them. Other entries call these "our early experiments".
The first round chose gVisor with our own pager, an ext4 image, etcd and SeaweedFS. The second showed that a real workspace wakes quickly only if its pages are in RAM before the request.

    cd journal/early-experiments/gvisor && ./build.sh bin    # then follow the README in that folder

Not every experiment can be rerun. These sources are kept, and none of them is durable or fit to ship:

| folder | what it holds |
|---|---|
| [early-experiments/gvisor](early-experiments/gvisor) | The design that we took: a patched gVisor with an outside pager, and an ext4 root that is read on demand |
| [criu](criu) | The design that lost: CRIU with a pager of ours |
| [early-experiments/recall](early-experiments/recall) | A patch to commit 9f51070 that makes a wake from packs faster |
| [early-experiments/park](early-experiments/park) | A patch to commit 9f51070 that keeps a sandbox and moves its memory to the node's disk |

The repository does not have the programs that measured the file tree, etcd, the stores and the first codecs, the driver of the real workspace,
or the dozing prototype. For a real workspace on today's code, the nearest command is `torpor bench workspace`.

All figures are from January 2027, on shared and noisy machines. Compare figures only within one table.

## First round: before Torpor was written

The machines' speed drifted by 40% within an hour. Times are in ms: the median, with the worst in brackets, over 5 to 300 cycles.
A cycle is one wake, one request and one save. **No sandbox figure includes fsync, checksums, compression or replication.**

### The sandbox

The guest is Python with a 400 MiB heap of random bytes. A request reads 20 MiB and rewrites 4 MiB. The images are in local RAM, and there is no file tree.
The *pager* is our program that serves a guest's page faults and finds the pages that changed.

| option | wake to answer | save | CPU for each cycle | MiB written |
|---|---|---|---|---|
| stock gVisor | 105 (114) | 258 (268) | 1226 | 409 |
| stock gVisor, with `--background` | 117 (136) | 253 (259) | 1233 | 409 |
| **gVisor and our pager**; each request touches new places | 126 (140) | 20 (28) | 300 (163 on one CPU) | 4.5 |
| gVisor and our pager; a 1,600 MiB heap | 125 (145) | 19 (33) | 306 | 4.6 |
| gVisor and our pager; scattered 4 KiB pages; faults load a widening window | 413 (435) | 168 (177) | 811 | 4.8 |
| gVisor and our pager; scattered pages; each fault loads only 4 KiB | 1199 (1236) | 33 (48) | 1720 | 4.9 |
| gVisor and our pager; a tiny guest with 50,000 files in gVisor's tmpfs | 277 (308) | 307 (338) | 1023 | 9 |
| stock CRIU | 288 (394) | 355 (790) | 740 | 409 |
| CRIU and our pager; each request touches new places | 75 (90) | 35 (40) | 125 | 7 |

CRIU lost, although it is faster. Its guest calls the host's kernel directly, and has no user namespace, because lazy pages forbid one.
CRIU cannot dump a guest that has an open pidfd or a traced process. Landlock rules and `no_new_privs` vanish silently.
Debian's version needs five workarounds on a new kernel.

### Memory and files together

These are wakes of [the gVisor prototype](early-experiments/gvisor), with its store reached over TCP and nothing cached.

| guest | loopback | 0.8 ms round trip | 3 ms round trip | MiB read | faults, one after another |
|---|---|---|---|---|---|
| a tiny guest | 70 (82) | 106 (130) | 162 (346) | 13 | 12 |
| a request reads 2 MiB | 107 (125) | 161 (265) | 282 (1363) | 15 | 43 |
| a request reads 20 MiB, and 90% of that repeats | 165 (190) | 336 (396) | 674 (735) | 34 | 76 |
| a request reads 20 MiB, and none of that repeats | 261 (285) | 657 (758) | 1578 (2182) | 33 | 322 |
| Node.js with 390 MiB of objects | | 1087 (4281) | 2170 (10130) | 67 | 453 |

**The cost of the network was the gap that Torpor had to close.** One pair of real machines had a round trip of 3 ms, and carried 75 MB/s (31 MB/s in one stream).
Another pair had 0.8 ms, and carried over 200 MB/s. A save took 20 to 35 ms. A cycle took 260 to 500 ms of CPU time on 4 CPUs, or 190 to 360 on one.

- A wake takes about 30 ms + faults × (0.3 ms + a round trip). This pager serves one fault at a time.
- Before the prefetch had learnt anything, even the tiny guest took 441 ms at a round trip of 0.8 ms.
- Every wake reads the mapped executables, which are 6 MiB for Python and 17 for Node.js. So each node should keep the templates.
- Bursts of prefetch lost packets, and stalled for 200 ms. Setting `TCP_RTO_MIN_US` to 20 ms cured that. Only the column for 0.8 ms has that setting.
- Freezing or thawing a sandbox takes 0.4 ms. A sandbox costs 7 MiB when it has been started ahead, and 14 MiB when it runs. Starting it ahead saves 50 ms.

We met these traps:

- **AVX-512 registers are silently corrupted between Intel and AMD,** though both list the feature. The prototype's README has a safe set of features.
- Clones of one memory image return the same `crypto.randomUUID()` and `ssl.RAND_bytes()`.
- The files' contents must be fixed inside the pager's save call. Fixing them 5 ms later fails the test.
- A failed save without "resume" kills the sandbox. A sandbox can be used only once. A restore closes the control connections.
- Each worker needs one TAP descriptor. An open port-forward fails a save, and we expect a bound host socket to make it panic.
- The guest's monotonic clock stops during a sleep. runsc mounts a tmpfs over an empty `/tmp`.
- The prototype still broke `O_TMPFILE`, xattrs on symlinks, and anything over 4 GiB. A deleted folder that was in use shifted its parent's mtime.
  gVisor's own tests were not run on the patches.

### The file tree

The tree has 62,222 files and 816 MB. Times in this table are in seconds.

| | native | ext4 image over FUSE | file-level FUSE (untuned) | ext4 image, inside gVisor |
|---|---|---|---|---|
| `tar x` | 1.4 | 1.5, and 1.5 to flush | 36 | 6.7 |
| `git status`, warm | 0.11 | 0.13 | 1.7 | 0.5 to 0.7 |
| `git status`, fresh mount | 0.33 | 0.29 | 2.7 | 1.4 |

Attaching an ext4 image takes 3 to 8 ms. With 16 at once, ext4 does 511 cycles a second, where xfs and btrfs do 160. An edit dirties 100 KB when changes are tracked
in blocks of 4 KiB, and 448 KB in blocks of 64 KiB. overlayfs copied 200 MB for a 2-byte append, and broke hard links and shared mappings.

- **`umount` can succeed without flushing,** if another namespace holds the mount. The cure is to use a detached `fsmount`, to check the result of `syncfs`,
  and to claim the device with `O_EXCL` before using it again.
- **The FUSE server must be a process of its own,** which never touches a volume. Otherwise we reproduced three deadlocks. If the server dies, buffered writes still succeed
  for a while, so all the incarnations that it served must be ended. If it stalls, I/O waits and cannot be killed, until the server resumes or its connection is aborted.
- Settling the file system with `syncfs`, `FITRIM` (of 64 KiB or more) and `EXT4_IOC_CHECKPOINT` takes 8 ms, against 98 for freezing it. `syncfs` alone can leave a journal
  that takes 195 ms to replay. We chose to keep the journal, to use direct I/O on the loop device, and to run `e2fsck -D` after `mkfs -d`.
- A cycle that walks all 62,000 files costs 4.3 seconds of CPU time. 174 MiB of dirty files paused the guest for 650 ms.

### The registry

We ran etcd 3.7.4 with 3 members and 2,000,000 records. Each member had 603 MB on disk and under 2 GB of RAM. The records loaded in 21 s, and an empty member caught up in 10 s.
At 2,000 compare-and-swaps a second, the p50 was 1.6 ms and the p99 9.8 ms. The ceiling was 21,000 a second, or 45,000 in batches of 16, and 54,000 for linearizable reads.
A dead or frozen leader cost 1.2 s. Compaction caused one gap of 250 ms.

- **The stock `KeepAlive` lost up to 1,000 of 1,000 leases behind a frozen leader.** We then tried `KeepAliveOnce` with a deadline of 1 s and one client for each member,
  moving to the next member on an error. That lost none in 12 rounds, with leases of 10 s and no load.
- The stock client keeps sending a third of its calls to a frozen member.
- A former leader that was thawed once had stale revocations of leases committed. So Torpor must survive the expiry of all leases at once.
- **A wiped member rejoined silently under its old id** after a change of leader. So such a member must always be removed and added again.

### The store

Each store kept 3 copies of 4 MiB packs on 4 servers, on loopback.

| | bare Go server | SeaweedFS volumes | SeaweedFS S3 | Ceph 16 |
|---|---|---|---|---|
| put p50/p99, ms | 7.6/20 | 32/75 | 54/66 | 17/23 |
| put CPU, s/GB | 2.6 | 12.4 | 26 | 5.4 |
| 64 KiB get p50, ms | 0.23 | 0.31 | 1.3 | 0.58 |
| what a frozen server stalls | | puts for 15 s; 0.3 s with our client | | puts and gets for 24 s; 7 s when tuned |

SeaweedFS builds in a module of its own, in 9 minutes of CPU time, as the tool `github.com/seaweedfs/seaweedfs/weed@v0.0.0-20261109003541-7506e5f91cd6`.

- **SeaweedFS syncs nothing without `?fsync=true`.** By its source, the copies that its own repair makes are never synced. Its tracker has reports of replicas that diverged (9530),
  and of a vacuum that raced with writes (11410). We concluded that a volume should be sealed first, and that checksums must run from end to end.
- A dead master stalls the stock client's puts for 16 to 30 s, and a frozen server stays listed for 78 s. Our client cached the list of volumes, made its own file ids,
  wrote all three copies itself, and changed volume after 300 ms. Freezing all the masters then had no effect.
  It wrote with `PUT /FID?type=replicate&fsync=true`, which uses an internal parameter, so the version must be pinned.
- The first read of a range of a pack reads all of the pack. That takes 2.4 ms at 4 MiB, and 20 ms at 32, so packs should be small.
- Nothing is repaired by itself without a filer. The command `volume.fix.replication` did repair, and on loopback it needs `-volume.allowUntrustedRemoteEndpoints`.
  It looked possible to list a volume by copying its `.idx` over gRPC, which we did not try then.
- The master gives access tokens to anonymous callers, and sends telemetry unless it has `-telemetry=false`.

### Checksums, ciphers and codecs

Rates are in MB/s on one core, on blocks of 64 KiB. sha256 ran at 1,416, blake3 at 2,279, xxh3 at 10,627, and AES-GCM at 4,110.

| codec, on a Node.js heap | ratio | encode | decode |
|---|---|---|---|
| zstd fastest | 6.4 | 356 | 1,145 |
| minlz | 4.4 | 831 | 1,715 |
| lz4 | 3.9 | 619 | 2,934 |

## Second round: real programs, on commit 9f51070

Most cells are one run of 12 to 40 calls. No answer was wrong in any of these runs. [Parking](parking.md), [the ladder](ladder.md), [shared files](shared-files.md),
[watched files](watched-files.md) and [matched working sets](matched-working-sets.md) came out of this round.

### A real workspace did not wake in 500 ms

The workspace ran tsserver and vite on a project of 59,000 files, and held 450 to 600 MiB at first. The tools were called in random order, and the packs were on the local disk.
The actor in this first table ran two more servers, and held 900 MiB. Times are the p50 in ms, with the worst in brackets.

| tool | warm | from RAM | from packs | MiB read | memory faults | file reads |
|---|---|---|---|---|---|---|
| `echo` | 46 | 66 | 720 (830) | 45 | 208 | 863 |
| `git status`, `git diff` | 197 | 217 | 1,024 (1,299) | 57 | 844 | 1,003 |
| `rg` | 233 | 236 | 1,391 (1,890) | 66 | 236 | 3,256 |
| edit, and ask tsserver | 175 | 190 | 2,852 (4,378) | 221 | 5,959 | 1,051 |

Our own benchmark had hidden three things:

1. **Watched files.** gVisor reopened each of them in turn at a restore. A restore took 41 ms with none, 254 with 2,000, and 635 with 10,000.
2. **Requests differ.** With the same tool at every wake, tsserver took 922 ms and 226 faults. With mixed tools, it took 3,814 ms and 6,210 faults.
3. **The file cache was cold at every wake,** even for the template's files. Even in small actors, a tool's first use cost 40 to 120 ms more than its second.

On real machines, the slowest 1% of wakes spent nearly all their time inside the guest, and not in the queue, the lease or the restore.

### What each design gave that workspace

The added time is what a call took beyond its warm time, in ms. A *parked* guest keeps its sentry (gVisor's kernel process) and its mount, and gives up its memory.

| design | added, p50 (worst) | RAM kept, MiB | code |
|---|---|---|---|
| a wake from packs, as it was | 1,019 (4,321); 1,145 (5,368) | 0 | 9f51070 |
| from packs; watched files reopen lazily | 638 (1,948) | 0 | [recall](early-experiments/recall) |
| from packs; lazy reopening, and working sets that are matched to the request | 460 (2,666) | 0 | [recall](early-experiments/recall) |
| from packs; both of those changes, and everything is loaded before the call | 38 (194) | | |
| parked; all memory is read back, and so are the files that the guest has used | 379 (754) | 75 | [park](early-experiments/park) |
| parked; the file cache stays | 325 (442) | 255 | [park](early-experiments/park) |
| parked; the file cache stays, and memory is on disk, compressed with s2 | 205 (695) | 265 | [park](early-experiments/park) |
| parked; the file cache stays, and memory is in RAM, compressed with s2 | 98 (203) | 400 | [park](early-experiments/park) |
| frozen in RAM | 19 (1,450) | 700 | 9f51070 |

**No design showed a p99 under 500 ms from disk. Only having the pages in RAM before the request removed the wait.**

Four designs lost:

- Prefetching the union of all past working sets, which made light tools slower.
- Loading a whole process at its first fault.
- Keeping only the files' metadata.
- A memory file on disk, whose faults the kernel serves. It was fast, but its dirty marks are unsound, and it is neither encrypted nor checked.

We met these traps:

- The parked rows use huge pages on a private tmpfs, and they use free memory that had been touched before. Without huge pages, 98 ms became 255.
  Without touched memory it became 359, because these machines give free pages back to their host. Filling 464 MiB takes 23 ms with huge pages, and 146 without.
- Loading from packs cost 6 ms of CPU time for each MiB (zstd 2.5, `UFFDIO_COPY` 1.2). Streaming stayed near 0.8 GB/s, for a reason that we [found only later](streaming.md).
- A real heap shrinks 6 to 8 times with zstd, and 4 to 5 times with s2. Our benchmark's data does not shrink at all.
- **V8 collects garbage after a freeze if the monotonic clock ran on.** It made 9 full collections inside 39 calls, against 1 with the clock held. But a guest that never
  gets idle time never collects, and one grew from 600 to over 1,100 MiB. So a guest should be allowed to finish before it sleeps, when a worker is free.
- A parked sentry holds 189 MiB until it is made to collect its garbage, and then 35. It also holds 8,100 descriptors and 50 to 135 threads.
- Parking breaks the pager's rule that a page never becomes absent again. A mapping that nobody watches then reads zeros.
- Files on a plain image, with no FUSE, took 33 ms against 94. But nothing then sees which blocks were written.

We also parked the benchmark's own guests. These are the p50 of a request, in ms:

| design | a guest that touches 64 KiB runs | scattered pages | Node.js | Node.js, in a full collection |
|---|---|---|---|---|
| warm | 47 | 72 | 100 | 348 |
| a wake on 9f51070 | 291 | 721 | 784 | 1,893 |
| parked, refilled lazily, files on a plain image | 165 | 488 | 501 | 1,102 |
| parked, all read back first, files on a plain image | 283 | 316 | 435 | 686 |

So a lazy refill wins for a guest that touches little and predictably. Reading all back first wins above a few hundred faults.

### Tools in a running actor, against native

| tool | times slower than native |
|---|---|
| `tsc` | 1.6 |
| a test run | 3.0 |
| `npm ci` | 3.3 |
| `git clone` | 4.7 |
| `gcc` | 4.7 |
| `git status` | 6.0 |
| `rg` in node_modules | 12.6 |

Most of that cost remains when the files are in `/dev/shm`, so it is gVisor's. Our own path for files matters for `rg` (1.8 times) and `rm -r` (2.8 times).

### A coding agent inside the actor

We ran the coding agent pi 0.73, unmodified, against a scripted model over TLS, on 4 processors. A turn is four calls to the model, and takes about 44 s.
In the *dozing* prototype, a guest gives up its worker in the middle of a call to the model, and keeps its connections.

| design | agents / workers | added to a turn, p50 / p90, s | lag of a streamed word, p99, s |
|---|---|---|---|
| 9f51070, on 1 processor; nearly all of the time is queueing | 12 / 2 | 118 / 196 | 0.3 |
| 9f51070, with a worker for each agent | 12 / 12 | 1.3 / 1.7 | 0.2 |
| dozing | 12 / 2 | 1.5 / 2.0 | 0.7 |
| dozing, with a quarter of the agents in mid-turn | 27 / 1 | 1.4 / 2.3 | 0.6 |
| dozing, with all agents in mid-turn at once (9f51070 on 27 workers added 19 / 22) | 27 / 1 | 32 / 50 | 16 |
| dozing, with one tool that computes for 14 s | 6 / 1 | 1.9 / 16.5 | 15 |
| dozing, and evicted in the middle of a call | 12 / 2 | 7.8 / 13.3 | 4.0 |

A coding agent holds 230 MiB, and uses a quarter of a core in mid-turn. Waking it less often for the same events saved no CPU time, but five events a second
in place of 40 halved that time. Twenty-seven spinners that tick every 80 ms cost 1.5 cores. The check of the fence on outbound traffic takes a round trip from 0.46 ms to 1.06.
