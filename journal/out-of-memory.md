# Running out of memory

2027-01-05. Status: in use.

A guest that goes over its memory limit now loses its largest process, as on Linux, and is not rolled back.
The sentry (gVisor's kernel) does the counting and the killing, and stops all of the guest's code meanwhile, so that a fast leak cannot outrun it.
We measured no cost to a wake or a page fault. The node and the host's cgroup remain as a backstop, some way above the limit.

    go test ./internal/sandbox/gvisor -run 'Leak|Victim|Limit|NothingIsKilled|FilesInMemory|FullMachine|Ceiling'
    go test ./test/agent -run 'ThatLeaks|ManySmall'

All figures are from a shared 32-core machine with a load of 40 to 120, so its times say little.

## The problem

The node measured a running guest every 50 ms, and ended the whole sandbox when it was over its limit. So a compiler or a test that leaked
took the shell, the guest agent and all unsaved work with it. The last checkpoint usually held the same process just under the limit, so the
actor crashed again at every wake. A file that grew in `/dev/shm` did the same, because gVisor sized that by the host's RAM.

## Who should notice, and who should kill

| option | outcome |
|---|---|
| The host's cgroup | Rejected on reading. It sees neither the pages that are still in the store nor those that the pager wrote. It can only kill host processes, and the sentry does not survive the loss of one. |
| The cgroup as a brake (`memory.high`, or v1's `oom_kill_disable`) | Rejected on reading. Cgroup v1 and v2 differ, and both stall the sentry, which has to do the killing. |
| The node polls, and asks the sentry to kill | Rejected by arithmetic. One thread touches 1.5 GiB a second here, so eight can pass the cgroup's limit between two polls. |
| Fail allocations with `ENOMEM` | Rejected. gVisor allocates 2 MiB around each touched page, so allocated is far more than used, and a page fault has no way to fail but `SIGSEGV`. |
| **The sentry measures as it allocates, and holds the guest's code until a victim has gone** | Chosen. |

A guest's use is the size of its memory file, which is one `fstat`, plus the pages that the pager has yet to load. The sentry measures after
each 16 MiB that it allocates, or sooner near the limit. It also measures at each 10 ms tick of its CPU clock, which stops when the guest is
idle. Before it kills, it waits for exiting processes and for freed pages to leave the file.

gVisor's own figure for a process's size counts mapped files and those 2 MiB windows. A process that had touched 2 MiB looked like 1,000.
So the killer asks the host with `mincore`, and adds the pages that the pager has yet to load.

## Ways around the check, and what closed each

| way | what closed it |
|---|---|
| One `read` into a huge buffer, as Python's `f.read()` makes. `SIGKILL` cannot end it | Reads and writes that are large beside the room that is left go in pieces. Other reads and writes are unchanged |
| `MAP_POPULATE` and `mlock` | A large one commits nothing, and its pages are touched later |
| `fallocate` on a memfd | `ENOSPC`, if it cannot fit |
| `getrandom` and `process_vm_readv` | They return early, as they may. stress-ng's `--vm-rw` found the case of `process_vm_readv`, after all our own tests had passed |
| Writing to a memfd, which no process maps | It counts for the processes that hold it open. Linux does not do that, and kills every larger process first |
| Touching one page in each 2 MiB, and then the rest, as a large hash table does. The sentry sees no fault | Only the measurement at each tick of the timer. See below |

This is the most that a guest got past its limit, in three runs of each, with eight processors:

| leak | limit of 128 MiB | limit of 2 GiB |
|---|---|---|
| one thread | under 1 MiB | under 1 MiB |
| eight threads | 7 MiB | 8 MiB |
| one large `read` | 2 MiB | 2 MiB |
| `MAP_POPULATE` | 16 MiB | 16 MiB |
| eight threads that fill pages mapped earlier | 40 MiB | 67 MiB |
| *how long the guest stayed over its limit* | 5 to 29 ms | 100 to 212 ms |

**The timer lost a race, in 4 runs of 20.** Six processes leaked at once, at a load of 90. The timer only woke the killer, which had to be
scheduled before it could stop the guest. The guest got 190 MiB past its limit, and the host killed the sandbox. Now the timer stops the
guest's code itself. In 25 runs at a load of 120 the worst was 62 MiB. The cgroup also has 64 MiB more for each processor. That was still a
race, which a starved sentry lost. Now the host stops each thread [after 10 ms](bugs/NEW-157.md), and only
[dozens of threads together](bugs/NEW-260.md) can crash the whole guest. A hard bound would
need such pages to be mapped one at a time, or to be served by a userfaultfd, and either would slow honest guests with sparse heaps.

## Memory that no process owns

**tmpfs** gets half of the limit, as on Linux, but for all mounts together, since a guest has two and can make more. We first allowed
Linux's number of inodes too. 12,288 long symlinks then took 50 MiB of the sentry's heap, and the next save was killed. tmpfs now allows a
quarter as many inodes.

**Pipes and sockets** keep their buffers in the sentry's heap. We meant to leave those to the host's cgroup, until we measured what a save
costs:

| unread data in pipes | 8 MiB | 16 MiB | 24 MiB | 32 MiB | 48 MiB | 56 MiB |
|---|---|---|---|---|---|---|
| growth of the cgroup at a save, before | 68 MiB | 127 MiB | 190 MiB | killed | | |
| the guest, now | saved | saved | saved | saved | saved | loses the process |

That guest had a limit of 128 MiB, and used 70. The documents said that a save needs the heap a second time, and it needed it 8.5 times,
mostly as garbage. Such a save now runs under Go's soft memory limit, and a process is killed before five times the heap stops fitting.
Nothing records which process the heap belongs to, so we divide it among the processes by their open files. A wrong guess there kills an
innocent process, where the whole guest used to crash.

## A full machine

The node used to end its largest guest. It now asks that guest's sentry to kill one process, and ends the guest only if that is pid 1, or
the sentry has not obeyed in 10 s. A frozen guest is still ended whole: it may be only a cache of its checkpoint, and must not change.

## The cost

The table gives medians, from three runs of each build in turn. The guest had 400 MiB, and its store was in RAM.

| operation | without the patches | with the patches |
|---|---|---|
| a wake and one request | 15.9, 16.3, 15.6 ms | 18.6, 14.8, 14.0 ms |
| 1,000 faults that the sentry serves | 54, 63, 53 ms | 86, 63, 52 ms |
| touching 200 MiB | 141, 142, 135 ms | 150, 142, 136 ms |
| a freeze and a thaw | 426, 434, 430 µs | 474, 425, 406 µs |

The first pair of runs differs, and the other two pairs do not. We take that for the machine's noise.

## Wrong guesses

- *"Interrupt every running task, as a pause does."* An interrupt with no signal gives a bystander `EINTR`, or cuts its write short. The
  killer now interrupts only the platform, which a system call does not notice.
- *"One `SIGKILL` is enough."* We repeat the signal, because a traced process stops once more as it exits, and its tracer is being held like
  all the rest.
- *"Honour `oom_score_adj` just as Linux does."* stress-ng sets -1000 for itself, which gVisor allows to anyone. That left only the guest
  agent to kill, so a score may no longer choose pid 1.
- *"The guest agent is too small to be chosen."* Beside a hundred processes of 1 MiB it was the largest, and the actor crashed. It now
  exempts itself.
- *"A system call can wait for memory."* `process_vm_readv` cannot, because it keeps the victim's memory from being freed. Every other
  process was killed meanwhile. It now returns what it has copied.
- *"To raise a cgroup's limit, write it."* On v1 that fails until the limit with swap has been raised.

Python, Node, `tail /dev/zero`, a Python under `strace`, and stress-ng's `vm`, `bigheap`, `brk`, `malloc`, `memfd`, `mmap` and `shm` lost
processes, and their actor did not crash. One actor of 256 MiB lost 295 processes that way in a minute. `shm-sysv` with segments as large as
the limit does crash it: they outlive their processes, as they would on Linux.
