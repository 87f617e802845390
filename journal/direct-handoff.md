# A system call on one processor

2027-01-10. Status: in use, in gVisor's patches 0500 to 0503.

A task's two threads, the stub and the sentry's, polled for each other on two processors. They now take turns on one, and a wake leaves out the processes that only wait.
With four actors on four cores, shells take a third of their time, and `node` and `git` half. Alone, `vitest` takes two thirds, and a process's start two fifths of its processor time.
Tools are still 1.4 to 6 times slower than in a `chroot`, so of six targets only Java's is met. One thread that only makes system calls is slower than before, if cores are idle.

    make build tools-rootfs && sudo bin/torpor up --dir /var/tmp/tools &     # then, with torpor env:
    bin/torpor template create tools --rootfs build/tools.tar --agent --memory 3GiB
    sudo -E bin/torpor bench first-use --template tools --rootfs build/tools.tar --rounds 1 --files 10000

## How we measured

All figures are from four cores of a virtual machine of 32 (Intel, Linux 7.3), at a load of 10 to 85. The same `rg` in a `chroot` took 41 to 92 ms as that rose, so compare only within a table.
We did not use the command above. A script kept a shell open in one actor, and read the processor time of the cluster's cgroup around each command. A trial sentry had counters, and switches for the smaller changes.
Times are in ms, and a cell gives the time and then the processor time.

## The result

The old sentry is that of fb5f72e0. Both ran under a node that never gives a guest the idle class, which [helps the old one too](#two-tasks-on-one-core). They took turns, three times.

| tool | `chroot` | old | new | times the `chroot`'s: old, new, target |
|---|---|---|---|---|
| `git status`, 10,000 files | 29, 45, 35; 67 | 102, 111, 97; 299 | 112, 97, 103; 231 | 2.9, 2.9, 2: missed |
| `rg`, 10,000 files | 70, 77, 72; 246 | 576, 649, 558; 1,836 | 452, 400, 420; 1,432 | 8.0, 5.8, 3: missed |
| 300 runs of `/bin/true` | 331, 355, 338; 369 | 1,481, 1,692, 1,410; 3,186 | 1,208, 1,083, 1,109; 1,314 | 4.4, 3.3, 3: missed |
| `java Hello.java` | 685, 808, 643; 1,447 | 1,201, 1,542, 1,209; 2,879 | 1,042, 908, 966; 1,954 | 1.8, 1.4, 1.5: met |
| `vitest`, 20 files | 3,535, 3,981, 3,364; 10,426 | 10,767, 9,520, 9,123; 26,788 | 7,246, 6,320, 6,208; 17,947 | 2.7, 1.8, 1.7: missed |

The rest compare the old sentry with patch 0500 alone. Each cell of `npm ci` is one run, at a load of about 35 and then of up to 84.

| tool | `chroot` | old | with 0500 |
|---|---|---|---|
| `npm ci`, 61,000 files: the first pair, with `perf` on the new one | | **18,824**; 47,757 | **24,574**; 54,879 |
| `npm ci`, the second pair | 8,776; 16,356 | 29,911; 69,594 | 19,339; 45,152 |
| `tar x`, two pairs | 270; 281 | 731, 957; 1,838, 2,375 | **1,048, 993**; 1,467, 1,326 |
| `find`, one pair | 136; 170 | 243; 504 | **323**; 356 |
| `git log --stat` and `git grep`, one pair | 673; 1,004 | 2,615; 6,516 | **2,929**; 4,606 |
| four actors at once: 20 short shells each, two pairs | | 1,352, 1,215 | 522, 335 |
| four actors at once: `node -e 0` five times | | 584, 510 | 312, 236 |
| four actors at once: `git status` | | 355, 323 | 159, 136 |

With four actors the cores were full, so the processor time is the same as the time. `npm ci` misses its target of 1.5, and its two pairs disagree about which is quicker. We did not run stock gVisor.

## The floor

[round-trip.c](direct-handoff/round-trip.c.txt) passes a seccomp notification back and forth. The last two rows are from loops of `getppid` in an actor.

| one round trip | µs | processor time |
|---|---|---|
| on one core, with `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` | 2.95 | the same |
| on one core, if only the stub traps `CPUID` | 6.2 | the same |
| on one core, if both trap it | 2.95 | the same |
| across cores, with no polling | 11 to 13 | not measured |
| the old sentry, polling: a patched call, and one that comes as a signal | 1.6, 5.5 | 3.5, 11.7 |
| the new sentry: a patched call, and one that comes as a signal | 4.1, 5.3 | 4.4, 6.2 |

[An earlier study](crowd-tail.md) pinned the whole guest to few cores, which lost. The trap on `CPUID` seemed to rule one core out, but it costs only where it differs between two threads. So the sentry now traps it too, and actors can still move between models.

A tool's floor in this design is the `chroot`'s processor time, and 3 µs for each trip to the sentry or to the stub's thread that maps.

| tool | trips | floor of its processor time, as a multiple of the `chroot`'s | now |
|---|---|---|---|
| `git status` | 15,500 | 1.7 | 3.4 |
| `rg` | 75,000 | 1.9 | 5.8 |
| 300 starts | 55,000 | 1.4 | 3.6 |
| `java` | 23,000 | 1.05 | 1.35 |
| `vitest` | 217,000 | 1.06 | 1.7 |
| `npm ci` | 1,350,000 | 1.25 | 2.8 |

## The design

Each stub thread has its own seccomp listener. A thread may have one only if it inherits none, so the thread that clones it closes its own meanwhile.
The stub's handler comes compiled. We replace its function that switches contexts with about 20 instructions, and its `memcpy`, which moved 2.7 KiB a byte at a time at each signal.
Before Linux 6.11 a listener does not report that its thread has died, so such a host keeps the old queue.

### Two tasks on one core

Four tasks that only called `getppid` used 2.5 of four cores. There were two causes.

- A guest that computed for long had `cpu.idle`, and Linux takes a core that runs only such threads for an idle one. So every wake stayed where it was. A guest now gets that class only while processors are short.
- A pair that wakes on its own core is never placed again, and the load balancer took 100 ms to part two. So a task that loses a quarter of its time in handoffs makes the next an ordinary wake.
  [four-pairs.c](direct-handoff/four-pairs.c.txt) shows that alone: 5 to 8 µs fell to 3.7. In an actor, the four tasks took 484 ms against 583, and `git status` 83 against 103.

We built the second remedy first, saw no gain, and blamed the scheduler's delayed dequeue. The C program worked at once, and its only difference was the cgroup.

### The smaller changes, each by itself

| change | tool | without | with |
|---|---|---|---|
| early copies at a fork | 300 starts | 1,069; 1,475, with 30,800 faults | 970; 1,228, with 25,300 |
| freed pages linger, for 5 ms in this trial | 300 starts | 1,069; 1,475 | 1,027; 1,329 |
| the sentry keeps its mappings of files, beside both of those | 300 starts | 1,042; 1,228 | 1,002; 1,178 |
| dentries are evicted in batches | `rg` | 845; 1,823 | 607; 1,551 |
| a file is read through a copy of its descriptor | `rg` | 845; 1,823 | 805; 1,761 |
| a small file is mapped at once | `git log` and `git grep`, one run | 2,562; 3,989, with 21,400 faults | 2,354; 3,745, with 700 |

Batches [had lost before](awake.md), when the handoff hid their gain.

## A wake leaves waiting processes out

A restore made a stub for each process, at 1.2 to 2 ms, one after another. Each thread then went back to its code only to repeat its call, and that rush made more stub threads.
The sentry already repeated such calls itself in a stopped guest. It now always does, and a process gets its stub when it first runs. If the host has no room for one then, the process waits and tries again each second.

An actor with three idle Nodes and three idle shells was paused, dropped, and given a command with `git` and `node`. Each figure is the median of ten, and includes the start of the command line. Tests shared the cores in these two pairs.

| | stubs made | stub threads made | pause | wake and command | processor time of both |
|---|---|---|---|---|---|
| without 0503 | 16, 15 | 19, 19 | 112, 165 | 342, 296 | 685, 438 |
| with it | 6, 7 | 10, 12 | 96, 87 | 278, 247 | 489, 358 |

With one idle Node, 0500 alone took that wake from 223 and 184 to 193 and 162, and the pause from 66 to 62.
One pair of short runs of `packed --varied` had 30 requests each, and showed nothing: a p50 of 441 and 407, and a p90 of 956 and 1,806 with 0500. The queue for RAM made most of both.

## What lost

| option | result |
|---|---|
| twice as many of Go's processors as cores | nothing for `rg` and `git`; four shells that start processes took 558 ms against 463 |
| letting freed pages linger for 20 ms, and not 5 | 1,106 ms of processor time against 1,159. We took 10, since lingering pages count against the limit |

## What stands in the way

- **Two context switches for each call,** which are a quarter of `rg`'s samples. Only answering calls inside the stub would end that.
- **Files.** `open` and `close` are a fifth of `rg`'s samples. Each first open makes a dentry with a host `openat` and `statx`, and looks in the template. The sentry still asks the host at each `stat`, which is a tenth of `git status`.
- **A lone thread with idle cores** pays 4.1 µs for a call, where polling took 1.6. The mailbox would allow polling again while a task is dense in calls and a core is idle. By arithmetic that gains `find` and `tar` a fifth, for 60% more processor time. We did not build it.
- **A start's 58 `CPUID`s** take about 0.55 ms of its 3, and 36 of them repeat a question. The stub could answer those itself, which would save about 0.2 ms.
- **A new stub** takes about 22 round trips of `ptrace` and two seccomp filters. A wake that starts a tool makes about six, and a spare sandbox has made only one.
- **A task that wakes another** takes 17 µs, against 5 on the host, since Go must wake a thread to take it.
- A guest's own code is over half of `vitest`'s samples, and the rest is flat. We did not try a profile-guided build, EROFS, or showing a guest fewer processors.

## What was checked

Fourteen jobs of `make suites` slept 57 times and lost nothing: eight of CPython's modules for forks, threads, `mmap` and waiting, and six of stress-ng's stressors.
One test of `test_epoll` failed with no sleeps, on busy cores, and we did not keep its name. The module then passed once with each sentry. Its `test_control_and_wait` [has failed so before](suites.md).
