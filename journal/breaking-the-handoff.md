# Trying to break the direct handoff

2027-01-10. Status: a record.

A tester who did not write gVisor's patches 0500 to 0503 read them, and ran guests against them at a load of 80 to 350.
No register, signal or byte was lost. A guest with no descriptor left for a stub crashed, which is [mended](bugs/SBX-14.md).
One wait has grown: a task that wakes among more tasks than processors, if those only make system calls.

    make suites SUITES_FLAGS='-command ...'    # a command that compiles and runs the trials

## What held

[The trials](breaking-the-handoff/trials.c.txt) ran in actors that were dropped and moved each second, and in others that were parked or dropped each 300 ms.

| trial | what it checks | sleeps |
|---|---|---|
| `registers` | 12 threads on 2 processors keep 16 AVX registers and a rounding mode through calls, faults, `CPUID`, timers and counted signals | 21 moves, 44 parkings or drops |
| `forks` | both sides' memory after `fork`, fresh pages are zeros, and `posix_spawn` | the same |
| `idlers` | `ptrace`, `process_vm_writev`, `/proc/PID/mem`, signals, a stop, a core dump and a truncation reach a process that has only waited since a wake | the same |
| `crowd` | 300 waiting processes, beside 20 that run `registers` with 6 threads | 10 moves |
| `full` | 400 processes, in a guest that has opened files until that failed | 30 moves |
| `make suites` | 36 of stress-ng's stressors, `test_signal` and `test_epoll` | 190 moves; only `test_epoll` differed |

An actor that slept under fb5f72e0 in the middle of the first three woke on its old build beside a new actor. Each was forked twice, and all six were parked and dropped in turn.
Without patch 0503, `TestAWaitingProcessGetsNoStubUntilItRuns` fails. `TestEveryAttackByAPrivilegedGuest` passed in a whole run.

One forked actor found two pages zeroed, and we took that for lost memory. The trial had marked them with `MADV_WIPEONFORK`, which a copy is meant to wipe. `NO_WIPE=1` leaves that out.

## What is slower

`waits` times a round trip over the loopback, in a guest with 2 processors. Each cell has two runs, in ms. The machine was busy, and the old runs followed the new.

| beside it | old p50 | new p50 | old p90 | new p90 |
|---|---|---|---|---|
| nothing | 0.23, 0.27 | 0.22, 0.21 | 0.35, 0.70 | 0.31, 0.32 |
| 4 processes that compute | 0.22, 0.21 | 0.19, 0.16 | 0.61, 0.86 | 0.61, 0.42 |
| 2 that only call `getppid` | 0.47, 0.44 | 0.32, 0.24 | 2.1, 1.5 | 2.5, 2.0 |
| 4 that only call `getppid` | 0.67, 0.66 | 0.41, 0.31 | 3.2, 2.8 | **14.4, 16.1** |

Our guess is that such a task never gives up Go's processor, so a woken one waits for Go's slice of 10 ms. A yield each millisecond might mend it. We did not try that.

`test_epoll`'s `test_control_and_wait` expects bytes to be readable as soon as they are sent over the loopback. Another goroutine delivers them.
A `poll` just after a `write` found nothing in 77 to 100% of tries. With the old sentry that was 77 to 99% in an idle guest, and 1 to 59% in a busy one.

## What we only read

- **Late `CPUID`.** The sentry has the instruction in four functions: Go's start, the set-up of two `cpu` packages, and gVisor's `native`. Its answers are copied into a table before the trap is set.
- **Forged notifications and shared memory.** The sentry takes only a notification's id, and never lets its call go on. Each listener has one thread.
  The state and times that a guest can write end its own process, or move its own threads. A stub thread's death kills its parent, which ends the wait.
- **Lingering pages.** A save and a lowering wait for their release, and the pager forgets them when they are freed. The tests of memory limits pass.
- **A stub thread that could not be added** is never tried again, so its process runs fewer threads at once until the next wake.

## Changed tests

The patches' author only added tests. `first-use` now prepares, times and checks a tool in three commands. It makes the same checks, so it is as strict as before.
`TestHandoffsOnAnOlderLinux` now runs two more tests. We ran no real kernel before 6.11, no AMD processor and no AVX-512 state, and did not use up the host's pids.
