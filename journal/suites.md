# Other people's test suites, through a sleep every second

2027-01-05. Status: a record of measurements. Its fixes are in use, as patches 0080 to 0084.

Our own tests only cover what we thought of, so we ran CPython's and stress-ng in actors that are dropped and moved every second.
They and our probes by hand found five defects in gVisor: saves that hung, failed or took minutes, writes that were cut short, and FUSE calls made twice.
Patches 0080 to 0084 fix those. In the last run, all 40,334 tests that pass with no sleeps also passed through 4,386 sleeps.

    make suites                         # takes about an hour
    go test ./test -run KernelStories   # the small regression tests

## The tool

A job is one module of CPython's tests, or one stressor for 4 s with `--verify`. Some also run inside bubblewrap. Each job runs in two new
actors, with 1 GiB and 2 CPUs, on three nodes. One actor never sleeps. The other gets `pause?drop=true` and then `resume` on another node,
after each second of running. Each job has an actor of its own so that a crash names its cause, and does not end the run. The run with no
sleeps still has a checkpoint every 10 s.

All of this ran on a shared 32-core machine with a load of 30 to 230, so the times say little.

## The runs

| run | jobs | sleeps | tests that pass awake | tests that pass awake and not with sleeps | actors lost awake | actors lost with sleeps |
|---|---|---|---|---|---|---|
| CPython, before any fix | 431 | 2,294 | 36,564 | 1 | 2 | 0 |
| stress-ng, before any fix | 303 | 1,290 | 263 | 0 | 2 | 3 |
| stress-ng in bubblewrap, a sleep each 300 ms, up to patch 0082 | 27 | 286 | 24 | 0 | 0 | 0 |
| stress-ng, a sleep each 300 ms, up to patch 0082 | 303 | 3,150 | 265 | 1 | 1 | 1 |
| **everything, with all patches** | 769 | 4,386 | 40,334 | 0 | 0 | 0 |

A job counts as one test, besides those that it reports. The tests of an actor that was lost are not counted. The last two runs took
most of their results with no sleeps from the earlier runs, and so from older builds.

## Each difference

| job | with sleeps | cause | now |
|---|---|---|---|
| `stress-ng --ipsec-mb` | A pause never ended | An interrupt was lost during `CPUID` | fixed, 0080 |
| CPython's `test_interrupted_write_unbuffered` | A write returned before its signal came | A save cut the write short | fixed, 0082 |
| `stress-ng --msyncmany` | Saves took over 20 s, and at a sleep each 300 ms the job timed out | Each mapping of a file invalidated all the others | fixed, 0083 |
| `stress-ng --sockpair` | The guest crashed in a save | Its sockets are in the heap of the sentry (gVisor's kernel), and saving them ran the sandbox out of memory | not seen since; see below |

Four jobs lost their actors with no sleeps, all by running out of memory, before guests had an OOM killer. `stress-ng --dev-shm` did so with
sleeps too, and now passes. `test_multiprocessing_fork` and `test_multiprocessing_forkserver` now lose only their main process:
`test_many_processes` starts 100 children, and each took about 20 MiB. Oddly, both passed with sleeps. [They no longer do](#the-whole-run-on-patches-up-to-0202).

`stress-ng --sockpair` crashed in a save in both of the earlier runs, the second with the first version of
[the OOM killer](out-of-memory.md). `--resources` ran out of memory with no sleeps in both. None of patches 0080 to 0084 is meant to fix
either. With the later OOM killer, `--sockpair` passed five runs of five with sleeps. `--resources` passed five of five with no sleeps and
four with them, and we cut a fifth short. Both are slow to save: in `--sockpair`, each sleep took 3 to 5 s. Watch them first if a crash
comes back.

## By hand

A *story* is a small test that sets something up in a guest, and checks it after a sleep. We wrote a story for each thing that a coding
agent's sandbox might hold, and checked on Linux that each story is true. They are in `test/testdata/kernel.py`. These needed no fix: user,
mount, pid, IPC and UTS namespaces; `pivot_root`; overlays on tmpfs and on the volume; detached mounts, and mounts whose sources are gone;
seccomp filters; pidfds, memfds, timerfds, eventfds and signalfds; System V IPC; descriptors in flight; raw, packet and netlink sockets; tun
devices; and every file of `/proc`, `/sys` and `/dev` held open. A POSIX message queue survives, but the story sends nothing through it.
Probes that we did not keep also passed: POSIX timers on five clocks, inotify, an AIO context, multicast, error queues, and TCP connections
that were half closed or reset.

| story | what happened | now |
|---|---|---|
| `ptrace` | Every save failed while a process was in a seccomp stop, as under `strace --seccomp-bpf` or proot | fixed, 0081 |
| `long_write` | `python -u` printed 115,536 of 400,000 bytes into a slow pipe, and reported no error | fixed, 0082 |
| `blocked_calls` | Of 11 calls that waited, four gave `EINTR` and three moved only some of their bytes | fixed, 0082 |
| `socket_timeout` | `SO_RCVTIMEO` began afresh at each save, so one longer than the time between saves never ended | fixed, 0082 |
| `fuse` | Under Debian's bindfs, 743 of 2,587 `mkdir` calls failed with `EEXIST` over 29 sleeps. Now none of 2,823 does, over 52 | fixed, 0084 |

We also listed, with `go/types`, every type that a saved field of the sentry can hold but that cannot be saved. That is what pointed to the
ptrace stop.

## The fixes

**The lost interrupt (0080).** A dump of the sentry's goroutines showed one task still running the guest's code, and a signal sent by hand
to its host thread freed it. After emulating `CPUID`, the platform went straight back to the guest, and forgot an interrupt that had come
meanwhile. We had first suspected a page fault that waited for the store, which is what the node's log suggests.

**Calls that wait (0082).** gVisor stops a task by interrupting it as a signal does. Linux does the same when a laptop is suspended, and has
the same `EINTR` and short writes. But a laptop is suspended a few times a day, and a busy actor is saved every 10 s.

| option | verdict |
|---|---|
| Leave it, and document it | No: `python -u` is common in containers, and it loses output silently |
| Turn `EINTR` into a restart | It does nothing for short writes, and `epoll_wait` would start its timeout afresh, as sockets did |
| **Keep the task in the call, and invoke it again after the stop** | One small saved record has the bytes moved and the deadline. If a real signal has come, the call returns as it would have |

Calls whose callers must already expect a partial result, such as `sendfile`, are left alone.
[docs/sandbox.md](../docs/sandbox.md#what-a-sleep-changes) lists them.

**Many mappings (0083).** This one is not only a stressor's problem, since each process maps the C library five times. A durable request to
a guest with 400 sleeping processes took 0.80 s, and now takes 0.13 s (medians of 7). With one file mapped 60,000 times, we gave up on the
save after 6 minutes, and now the whole story takes 9 s.

**FUSE (0084).** A FUSE server is a task of the guest too, so the call cannot end once all are stopped, and its half-done state is on a
goroutine's stack, which cannot be saved. So a freeze now first holds back new FUSE calls, and waits up to 5 s for those in progress. A
guest that uses no FUSE waits for nothing.

## After the audit's fixes

The whole of `make suites` has not run on patches 0160 to 0182. This part ran on those up to 0170, with `-parallel 3`, at a load of 50 to 200:

- CPython's `test_signal`, `eintr`, `select`, `selectors`, `poll`, `epoll`, `wait3`, `wait4`, `fork1`, `threadsignals`, `pty`, `fcntl`, `os`, `posix`, `socket`, `subprocess` and `threading`.
- stress-ng's `aiol`, `clone`, `epoll`, `exec`, `fallocate`, `fifo`, `flock`, `futex`, `inotify`, `itimer`, `kill`, `msg`, `nanosleep`, `pipe`, `poll`, `pthread`, `ptrace`,
  `sem-sysv`, `sendfile`, `shm-sysv`, `sigsuspend`, `sigq`, `sigrt`, `signal`, `sock`, `sockfd`, `sockpair`, `splice`, `timerfd`, `udp`, `vfork`, `wait` and `xattr`.

These 50 jobs slept 465 times, and lost no actor. Of 1,588 tests that passed awake, `test_epoll`'s `test_control_and_wait` did not pass with sleeps, and so neither did its job.
It expects bytes on loopback to be readable as soon as they are sent. gVisor delivers them on another thread, which is the likely cause. We have not shown that.

A C program, which was not kept, made 24 kinds of call that wait, with masks, signals, stops, `vfork` and `exec`, and ran under `strace` too. All 24 pass on Linux.
With patches up to 0181 and a move every second, 22 passed. One found the bug that patch 0182 ends. The other is a `waitpid` that gives `EINTR`.
That one also fails on the build from before the audit, with no sleep, and so does a call of a function from gdb. [NEW-154](bugs/NEW-154.md) has ended the first, and [docs/sandbox.md](../docs/sandbox.md#gaps) lists the second.
PostgreSQL 15 under pgbench, and bindfs, held in the same run.

## After patches 0183 to 0199

The whole of `make suites` has still not run. This part ran on patches up to 0190 and 0199, with `-parallel 3`, at a load of 200 to 450:

- CPython's `test_signal`, `eintr`, `wait3`, `wait4`, `fork1`, `os`, `posix`, `shutil`, `tempfile`, `fcntl`, `socket`, `subprocess`, `mmap`, `select` and `poll`.
- stress-ng's `close`, `dentry`, `fifo`, `inotify`, `kill`, `link`, `mknod`, `msg`, `open`, `pipe`, `pipeherd`, `rename`, `sem-sysv`, `shm`, `shm-sysv`, `sigchld`, `signal`,
  `sock`, `sockfd`, `sockpair`, `tmpfs`, `udp`, `unshare`, `wait` and `zombie`.

These 40 jobs slept 687 times, and lost no actor. Of 1,558 tests that passed awake, one did not pass with sleeps: `test_socket`'s `SendmsgTCPTest.testSendmsgTimeout`.
Its server gave up waiting for its client to fill the connection. That limit is a few seconds by a clock that runs during a sleep, which is the likely cause. We have not shown that.

`sem-sysv` fails with no sleeps too, so it checked little. It gets `EACCES` from `semop` and `IPC_STAT`, which is not an error that patch 0188 gives. We have not looked for the cause.
`tmpfs` found no mount that it would use, and checked nothing. No job uses FUSE, which only our own stories cover.

With patches 0191 to 0193 as well, we ran CPython's `test_posix`, `socket` and `subprocess`, and stress-ng's `exec`, `open`, `spawn`, `tmpfs` and `vfork`.
These 8 jobs slept 143 times, and lost no actor. All 909 tests that passed awake passed with sleeps.

## The whole run on patches up to 0202

2027-01-06. The whole of `make suites` ran for the first time since waiting actors came, on the sandbox build `aa3fb446e0b5`. It kept no earlier result.
The rest of Torpor was that of commit 80900ed0. It ran with `-parallel 14`, at a load of 30 to 290 on 32 cores, and took 30 minutes.

| jobs | sleeps | tests that pass awake | tests that pass awake and not with sleeps | actors lost awake | actors lost with sleeps |
|---|---|---|---|---|---|
| 769 | 7,342 | 40,334 | 0 | 0 | 0 |

The nodes logged no error. With no sleeps, 54 jobs fail as a whole: 12 of CPython's, 36 stressors and 6 in bubblewrap. Only their passing tests are compared, and we did not look into most of them.
One passed with sleeps: in `test_ssl` under bubblewrap, `test_preauth_data_to_tls_server` had got another error than it expects. It depends on when a reset arrives.

**An earlier run that day had one difference.** It was on patches up to 0201, at a load of 150 to 570, and we ended it after 226 jobs to take in patch 0202.
`test_epoll`'s `test_control_and_wait` failed with sleeps, because one `epoll_wait` took more than the 10 ms that it allows. We put that down to the load, and have not shown it.
Reading that test led to a real difference, which it would meet only if a sleep came within one wait of 100 ms: [NEW-261](bugs/NEW-261.md).

**The two modules that ran out of memory only when awake** (U14 in the audit's inventory) no longer differ. `test_multiprocessing_fork` and `test_multiprocessing_forkserver`
each lost their main process to `SIGKILL` both ways, through 127 and 143 sleeps, and their actors lived. So this run shows no way past the limit after a wake.
That is what [we had predicted](strict-again.md) if [SBX-1](bugs/SBX-1.md) was the cause: before its fix, a forked child copied 4 KiB at each write after a wake, and otherwise 2 MiB.

A wake does make a guest somewhat smaller. Python with 30 forked children had 384 MiB before a save and after it, and 332 MiB after a wake, counting the pages still in the store.
The likely reason is that a child copies up to 2 MiB at each first write, zeros and all, and pages of zeros are not stored. They count again when they are touched.

## The whole run on patches up to 0215

2027-01-06. The whole of `make suites` ran on the sandbox build `a43e2db4318f`, which adds patches 0203 to 0205, 0210, 0211 and 0215. The rest of Torpor was that of commit a980410d.
It ran with `-parallel 28`, at a load of about 150 on 32 cores, and took 16 minutes. For 74 jobs it kept the results with no sleeps from runs that we had interrupted, on a build without the last three patches.

| jobs | sleeps | tests that pass awake | tests that pass awake and not with sleeps | actors lost awake | actors lost with sleeps |
|---|---|---|---|---|---|
| 769 | 6,887 | 40,338 | 2 | 0 | 0 |

The nodes logged no error. The two are `test_time`'s `test_process_time` and its job. That difference is now [NEW-522](bugs/NEW-522.md).
Patch 0216 came later, and was not in this run.

## Part of the suites on patches up to 0216

2027-01-06. **The whole of `make suites` has still not run since patch 0216 and the mend of 0205.** We tried on the sandbox build `b2e2efe27ea6` and commit c275ebe7,
on 12 of 32 cores that other tests swamped, at a load of 170 to 470. Every run is here, but for one that we ended before its first job, to raise `-parallel`.

| run | jobs compared | sleeps | tests that pass awake | tests that pass awake and not with sleeps | actors lost | how it ended |
|---|---|---|---|---|---|---|
| Everything, with `-parallel 24` | 0 | | | | | It failed in its third minute: a call got `unconfirmed`, since the registry did not answer. The machine's disk was saturated. |
| The same, with the cluster's folders in RAM | 28 | 579 | 1,861 | 2 | 0 | We ended it after six minutes, since it would have taken two hours. |
| The 44 jobs nearest to those two patches, with `-parallel 14`, also in RAM | 42 | 562 | 511 | 0 | 0 | We ended it after 19 minutes, with two jobs unfinished. The nodes logged no error. |

The last run had these jobs:

- CPython's `test_asynchat`, `asyncore`, `builtin`, `curses`, `eintr`, `epoll`, `fcntl`, `getpass`, `ioctl`, `openpty`, `poll`, `posix`, `pty`, `readline`, `select`, `signal`, `socketserver`, `wait3` and `wait4`.
- stress-ng's `epoll`, `eventfd`, `fifo`, `inotify`, `kill`, `pidfd`, `pipe`, `poll`, `pty`, `session`, `sigfd`, `sigio`, `sock`, `sockfd`, `timerfd`, `udp` and `wait`.
- In bubblewrap, `test_socketserver`, and stress-ng's `epoll`, `pty`, `sock`, `sockfd` and `udp`.
- `test_selectors`, with and without bubblewrap, which are the two unfinished jobs. The plain one took nine and a half minutes to pass with no sleeps.

**The one difference is not Torpor's.** The two are `test_asyncgen`'s `test_async_gen_asyncio_gc_aclose_09` and its job. That test wants two waits of 10 ms in turn to end within 100 ms.
With the same Python on the host's Linux, under the same load, it failed in the same way in 1 of 60 runs. It failed in 4 of 60 when SIGSTOP kept stopping it for 150 ms.

`test_epoll`'s `test_control_and_wait` failed with no sleeps, and passed with them. One socket's bytes were not yet readable just after they were sent, [as before](#after-the-audits-fixes).
