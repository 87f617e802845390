# What one small wake costs

2027-01-04. Status: in use. The sharing of a template's files, which it lists as not built, [has been built since](shared-files.md).

A wake of a small actor cost 480 ms of CPU time across the cluster, though the guest's own work takes a few milliseconds.
A profile showed no one large cost, so we made seven small changes, mostly to buffers, threads and needless copies.
A wake then cost 353 ms. Four machines served about 1.0 wakes a second for each core, which misses the target of 2.

    sudo bin/torpor bench packed --scale 0.1 --duration 75s
    sudo bin/torpor bench packed --no-hold --rate 4    # raise --rate to find how many wakes a core serves

These run on one machine. The profile was taken with `perf` on four machines, which no script in the repository sets up.

## The problem

A request of the benchmark `packed` touches 3.8 MiB, and Python does its work in a few milliseconds. Yet it cost 300 to 500 ms
of CPU time, and four machines passed a p99 of 500 ms before 1.3 wakes a second for each core. The target is 2 wakes a second for each core.

## Where the CPU time goes

We ran `perf record -a -g` on four virtual machines of 8 cores, each with a node and a store server and three with a registry member, under
`packed --no-hold` at 31 requests a second. Kernel time is counted with the code that asked for it. The machines shared their hosts, and
"after" has the other changes of that day too, most of all [the pager's](pager.md). The figures are ms of CPU time for each wake, from one
run each. Each bold row is the total of the plain rows under it.

| where the CPU time goes | before (e56d0a8) | after (9514137) |
|---|---|---|
| **the node** | **209** | **137** |
| loading memory: read, decode, hash, copy | 40 | 24 |
| the volume's reads and writes | 34 | 25 |
| a save: finding the changed pages | 13 | 8 |
| a save: compression, index, compaction | 26 | 20 |
| a save: three uploads | 10 | 7 |
| writing the disk cache and dropping it from the page cache; uncached reads of the store server's files | 17 | 6 |
| Go's garbage collector | 29 | 14 |
| Go's scheduler, monitor and stacks | 16 | 13 |
| mount, loop device, cgroups, the guest's network | 5 | 4 |
| unmount, and freeing memory | 7 | 6 |
| polling, scrubbing, routing, the registry's client | 12 | 10 |
| **the sandbox** | **136** | **115** |
| starting a spare sandbox, with its namespaces | 24 | 20 |
| restoring and saving its kernel | 15 | 15 |
| the guest's system calls and faults | 26 | 20 |
| the guest itself, its trips to the sentry, and the rest | 42 | 37 |
| Go's runtime | 24 | 19 |
| exit | 5 | 4 |
| **the volume server** | **40** | **14** |
| **SeaweedFS,** three copies | **38** | **30** |
| **the registry,** three members | **28** | **22** |
| **kernel threads:** loop, disk, network | **31** | **34** |
| all | 480 | 353 |

We expected namespaces, cgroups, the loop device and the mount to matter, and they do not. There is no one
large item: a request makes some 7,000 context switches, and copies 20 MiB a few times.

## What we changed

| change | why | effect |
|---|---|---|
| Keep a few large buffers for good (`internal/support/buffer`) | A small node's heap is always near its limit. Each collection emptied the pools, and refilling them brought on the next | For each wake, garbage fell from 55 MB to 27 MB, and collections from 2.5 to 1.4 |
| At most 8 zstd encoders on 32 cores | 32 of them held 22 MB of a heap of 156 MB | Collections for each wake fell from 1.4 to 1.0 |
| One thread in the volume server | go-fuse's loop blocks a thread for each processor in `read`, each with a buffer of 1 MiB. We keep its protocol, and wait in Go's poller | The volume server's CPU time fell from 40 ms to 14 ms |
| No fourth copy | A save wrote its pack to the node's cache and to the store server on the same disk. The cache then had it written out and dropped, and the next wake read it from the disk, while the server's copy was still in RAM | A mean wake fell from 167 to 142 ms in one run, and from 202 to 161 ms in another |
| Memory that an actor first fills is not counted as its working set | A cold wake prefetched all the memory that the actor had once filled | a cold wake fetches 6.4 MiB, not 18.8 |
| Patch 0050 | Each sentry ran `CPUID` for each of 200 features, and stopped its threads for each of 35 capabilities | It saves about 3 ms |
| Ask the cgroup for kills every 250 ms, not 50 | The node asked for each idle guest too | It saves 1 or 2 ms |

**Why a cold wake fetched 19 MiB.** The actor had only ever run to fill its memory, so its working set was all 16 MiB of its memory. The
pager already left such newly filled memory out of the working set, but only above 32 MiB. Now 4 MiB is enough, if it is more than the guest
used of its old memory. (The pager's exact count of touched pages is part of that gain.) A guest that does want all of it again pays once,
in faults that follow a scan.

**The price of no fourth copy.** A wake from `disk` on one of the machines that hold the actor's packs now reads the store server's files,
so its bytes count as `fetched`, and the RAM that caches them is the server's and not the node's. If that server's disk is lost, the wake
goes to another machine. Packs of up to 512 KiB are still cached. A store in a folder is read without the kernel's cache, so with such a
store the node still keeps its own copy.

## Measuring on machines that drift

Our machines share their hosts. One build's p50 went from 228 ms to 637 between two runs, as the host took a core away. So we switched each
choice on and off every 4 s within one run of 144 s, with four nodes on one machine of 8 cores, and grouped the wakes by that. Each cell is
the mean and the p90, in ms, of 140 to 220 wakes, and each column is one run. Differences under a tenth are noise.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| as it was | 167, 283 | 202, 343 | 228, 406 |
| read the store server's copy | 154, 236 | 197, 372 | 197, 316 |
| **read the store server's copy, and write none to the cache** | 142, 205 | 161, 235 | |
| the mount options `noauto_da_alloc`, `nodioread_nolock` | | | 222, 356 |

## What did not help

We measured these in the same way. Each cell is again the mean and the p90 of a wake, in ms.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| as it was | 245, 356 | 295, 584 | 208, 344 |
| spare sandboxes start under `cpu.idle` | 253, 450 | 232, 390 | |
| short time slices for the node, its volume server and its guests | 294, 511 | 359, 946 | |
| `cpu.idle` for spares, and short time slices | 250, 446 | 272, 470 | |
| 4 reads at a time in a prefetch, not 48 | | | 201, 315 |
| one thread for a save, not 8 | | | 254, 452 |

With `GOMAXPROCS` of 8, 3 and 2 for each node, the means were 182, 189 and 192.

- **Slowing Go's monitor thread** with timer slack ([sysmon.go](small-wakes/sysmon.go)) saved 5 ms of a sentry's 130 ms. But threads that
  the monitor starts inherit the slack, and the trick assumes that the monitor is the process's second thread.
- **Letting gVisor decide every 4 ms whether to spin (its fast path),** and not every 0.4 ms, did nothing that we could see, in two noisy
  pairs of runs.

## Locks

We traced each context switch for 8 s, and summed the waits by kernel stack. No mutex of mounts, loop devices, cgroups or namespaces was
among the largest 70. An unmount waits about 6 ms for RCU, off any request's path. What threads wait for is a processor, and then the
volume's reads. That was at about 10 requests a second on 8 cores, slowed by the tracing. We have not looked at hundreds a second on one
machine.

## Not built

- **Sharing a template's files between guests.** Each wake reads 8 MiB of Python's text into a page cache of its own, which we estimate at
  40 ms of CPU time. One read-only mount for all would avoid that. But guests would then share physical pages, and could time each other's
  use of them.
- **Less compaction.** Half of what a small save stores is old pages that compaction copies. Allowing more packs only puts them off.
- **A faster codec.** By [codec](codec.md)'s figures, it would save about as much as storing its extra bytes three times would cost.

## Where that leaves us

We ran `packed --no-hold` on the four machines, with a round trip of 3 ms, 16 workers, and a template of 75 MiB. Times are in ms.

| requests a second | for each core | before: p50, p99 | after |
|---|---|---|---|
| 31 | 1.0 | 376, 967 | 216, 447 |
| 33, with the host taking a core of one machine | 1.0 | | 274, 738 |
| 42, with the host taking a core of one machine | 1.3 | | 346, 1,176 |
| 42, with 32 workers and the whole template | 1.3 | | 1,501, 3,537 |

**On those machines the target of 2 for each core is missed, by half.** A wake costs more as the machine fills, probably because its 8 cores
are threads of shared ones: in the last row it cost over 500 ms. One store server was also slow enough in that run to be passed over, so
repair added to the load. On one such machine with all four nodes, 2 requests a second for each core were tried in three runs. The p99 was
about 420, 721 and 2,402, but the traffic fell short of that rate, and a quarter or more of it found the actor in RAM.

On a quiet machine of 32 cores, c44d023 ran `packed --scale 0.1 --duration 75s` once: 483 requests, a p50 of 128 and **a p99 of 221,**
against a target of 250, and 257 at worst for `remote`. Earlier full-length runs of older code had given 290 and 304. The runs that were to
alternate with it, and one with `--no-hold`, reached our own limit of 220 s and gave no figures. So this is one run, and not a comparison.
