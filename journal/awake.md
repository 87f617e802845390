# Tools in an actor that is awake

2027-01-05. Status: in use only before Linux 6.11. [A direct handoff](direct-handoff.md) has replaced the polling elsewhere.

Short tools spent most of their time waiting for threads to wake, in the handoff between the guest's host process (the *stub*) and the sentry.
Three patches take `gcc` to 0.65 of its time, and `git status` and `rg` on a project's sources to 0.54 and 0.60.
On 62,000 files they miss the target of two thirds: `git status` takes 0.70, and `rg` takes 0.76 to 0.87.

    taskset -c 0-4 journal/awake/compare.py /tmp/awake OLD_BIN bin     # after make build workspace-rootfs

## The problem

The target was two thirds of the time at commit 9f51070. The same tools in a `chroot` take 47 ms (`gcc`), 10 and 73 ms (`git status`, small and large),
and 17 and 156 ms (`rg`). We profiled with `perf`, and put counters and switches into a sentry, so that variants could take turns in one actor.

All figures are from five cores of a virtual machine (AMD EPYC) whose other cores were busy. The actor's limit is the default of four processors.
Times drift by a third, so compare only within a table. Waking an idle core is dear here, and a physical machine may gain less.

One `gcc` of a small C file is six programs. This is what it asked of gVisor, and what we found:

| | count | finding |
|---|---|---|
| system calls | 3,640 | With polling off, `gcc` takes 421 ms and not 200. So a call for which both sides sleep costs about 75 µs. |
| sleeps of the sentry | 800 | Each side polled for 40 µs, which is less than the other needs to wake. So one sleep led to the next. |
| host `mmap` and `munmap` | 374 and 205 | They cost 45 and 74 µs each. With the trap on `CPUID` off, they cost 20 and 49. |
| system call instructions patched | 157 | Each copies a page, unmaps it and faults it in again. Only 18 of them were run 32 times. |
| page faults that reach the sentry | 325 | About 90 came from those patches. |

`rg` and `git status` have several threads, but took 6 µs for each call, as if they had one. A single goroutine, the *dispatcher*, polled for all tasks.
It wakes a task on its own processor, and Go is slow to move it from there. `git status` also kicked stub threads 24,000 times, when none was asleep.

## What we changed

- **0130** makes `CPUID` fault only in the threads that run the guest. The host writes a register at each switch to or from such a thread, which is a trip to the hypervisor.
  The thread that maps memory no longer pays that. The stub's filter now allows turning the trap on, and still not off.
- **0131** patches an instruction at its 32nd use.
- **0132** polls for 120 µs and not 40. It has a dispatcher for each two processors, and a task that is nearly alone polls for itself.
  It kicks another stub thread after 40 µs and not 0.5, and never when all are awake.

Each cell has the median time of each of three turns, in ms. The processor time is the whole cluster's for one run, with its share of starting the script.

| tool | commit 9f51070 | now | ratio | processor time, before and now |
|---|---|---|---|---|
| `gcc`, a small C file | 123, 136, 167 | 79, 88, 108 | **0.65** | 206, 156 |
| 8 of those, 4 at once | 495, 532, 618 | 343, 351, 439 | **0.66** | 1,790, 1,320 |
| `git status`, SymPy's sources | 37, 41, 42 | 20, 22, 22 | **0.54** | 75, 51 |
| `git status`, 62,000 files | 233, 290, 314 | 198, 203, 256 | 0.70 | 905, 753 |
| `rg`, GoogleTest and `/usr/include` | 110, 118, 126 | 71, 71, 100 | **0.60** | 334, 235 |
| `rg`, `node_modules` | 2,032, 2,209, 2,498 | 1,298, 1,920, 1,963 | 0.87 | 7,020, 6,660 |
| the same, least, median and most of seven turns | 2,103, 2,899, 5,005 | 1,778, 2,216, 5,264 | 0.76 | 8,360, 6,890 |
| `g++`, a file that takes 1,060 ms in a `chroot` | 1,342, 1,372, 1,379 | 1,036, 1,078, 1,221 | 0.79 | 1,840, 1,570 |
| `tsc --version` | 152, 161, 175 | 125, 128, 141 | 0.80 | 236, 211 |

The next table takes the patches apart. It has the median of seven turns in ms, and then the processor time.

| build | `gcc` | small `git status` | small `rg` |
|---|---|---|---|
| commit 9f51070 | 195; 307 | 46; 90 | 186; 500 |
| 0130 and 0131 | 167; 270 | 36; 75 | 176; 520 |
| and 0132, polling for 40 µs and kicking after 20 | 146; 250 | 26; 60 | 157; 420 |
| and 0132 as it is | 113; 216 | 25; 63 | 119; 342 |

## What it costs

**When processors are scarce, the gain is gone.** With five actors at once on the five cores, one run took 333 ms of processor time for `gcc` (308 before),
85 for `git status` (105) and 505 for `rg` (458). On cores that other programs swamped, it took from a quarter less to a sixth more.

With `--cpus 1`, against the build just before these patches, `gcc` took 193 ms (265 before), `git status` 78 (90) and `rg` 306 (416). But `tsc --version` took 303 (271).

In three pairs of runs of `torpor bench full --scale 0.05 --actors 3 --tiers store`, a cycle's processor time was 284 to 308 ms (274 to 313 before).
The median pause was 95 to 110 ms (91 to 93 before). One earlier run, on swamped cores, reached our limit of 40 s while it waited for a pause. We do not know why, and it did not happen again in five runs.

The patches hold no more descriptors or threads, and 508 more bytes for each process. They save nothing in a checkpoint, and nothing polls in a guest that is idle.

## Why `rg` in node_modules misses

It makes 369,000 system calls from four threads. This is its profile on 7,400 of those files, with two dispatchers and two stub threads, as shares of all samples:

| where | share |
|---|---|
| the stub: `rg` itself, and its polling | 37% |
| the host's kernel in the stub, mostly for the signals of calls that cannot be patched | 9% |
| the sentry's handoff, its polling and Go's scheduler | 26% |
| `open`: a host `openat` and `statx` for the dentry, and one and two more for the template's copy | 16% |
| `read` | 5% |
| `close`, which evicts a dentry | 5% |

No one item is large. Four tasks need eight threads, which have four processors, so each task mostly waits for its turn on the other side.
To end that, a task's two threads would have to share a core and yield to each other. The stub's handler comes to us compiled, so we did not try it.
In the large `git status`, the host's `statx` alone is a quarter of the samples.

## What lost

| option | result |
|---|---|
| mapping a copied page at once, in place of unmapping it | 0 to 7% of a short process, which is within the noise |
| [evicting dentries in batches](awake/evict-in-batches.patch) | 6% in one trial, and nothing in seven turns of `rg` in node_modules |
| a cache of 4,000 dentries, not 1,000 | 22% of the small `rg`, and nothing clear for the large `git status`. It takes four times the descriptors, and each save must empty it |
| three or four dispatchers on four processors | no better than two, and sometimes worse |
| polling always, without gVisor's own rule for when to stop | within the noise, and it would harm a busy machine |
| `GOGC` at 1,000, and no `fadvise` at open | nothing: the collector and `fadvise` are each 0.6% of the samples |

We did not try profile-guided optimisation or huge pages. We had guessed that page faults on fresh memory were the largest cost of `gcc`. All of the host's faults are 8% of its samples.

Each `madvise(MADV_DONTNEED)` still makes a host `munmap` through the stub, so a `malloc_trim` of a large heap is slow.
