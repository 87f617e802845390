# Guests that use up memory, processes and connections

2027-01-04. Status: a record of tests. The fixes are in use. [out-of-memory](out-of-memory.md) and [cgroup2](cgroup2.md) carry this work on.

Each guest had limits, but nothing tested what a greedy guest (a *hog*) costs its node and its neighbours.
So `test/attack` runs each attack beside two honest actors, and measures the node meanwhile.
Eight attacks found a weakness, and each is now bounded. One guest's connections, for example, took 1,093 MiB of the host's sockets, and now take 87.

    go test ./test/attack

## The problem

Each sandbox had a cgroup, and three tests showed that a guest meets its limits. None asked what the *node* holds meanwhile, nor whether a neighbour goes on working.
`test/attack` asks both. Each attack runs beside a busy actor and one that sleeps and wakes, while the node's use of resources is measured every 20 ms.
Figures are from a shared 32-core machine with a load of 30 to 100, so its times say little.

## What gave way

| attack | before | after | the fix |
|---|---|---|---|
| 256 connections, full both ways | The host's sockets held 1,093 MiB, and the node's heap went from 110 to 439 MiB | The sockets hold 87 MiB, and the heap 187 MiB | Buffers have fixed sizes, which are large only for the first 16 connections |
| connect, half-close, and never read | There was no bound, because a closed connection left its bytes in our stack, and no longer counted | At most 256 connections | A connection counts until both sides have taken everything |
| open files until `EMFILE` | Every save failed, for ever, since the sentry (gVisor's kernel process) could not be handed the file to save to. The actor stayed in RAM | The actor sleeps and wakes | A sixteenth of the descriptors is held back, and 300 refused saves in a row count as a crash |
| a fork bomb, where the systemd unit allows 900 threads | The guest took all 900. Go's runtime dies if it cannot start a thread, so the node lived by luck | The guest crashes at 450 threads | All sandboxes together get three quarters of the threads, and one gets half |
| more memory than the machine has | The node was among the processes that the kernel might kill, and a neighbour stalled for 3.3 s, against a lease of 5 s | A stall of at most 0.57 s in 48 | The node ends the largest guest first. Behind that, all sandboxes together have a limit, and the kernel ranks them by size |
| 60 processes that fault at once | 58 loads were in flight, and the code allowed up to 2,048 | 32 loads | There is one limit for the guest, not one for each process |
| a flood on stdout | The node read 12 MiB in 64 ms | 8 MiB a second | The reader is paced |
| a flood of DNS queries, with `*` allowed | 7,563 reached the resolver in 1.2 s | 200 a second | Connections and lookups are paced |

The flood also found a bug that honest guests would meet: **stderr gave `EAGAIN` when its pipe was full.** It shared a file description with stdout, which the sentry had
just made non-blocking for its own use. It now has its own. Actors on older sandbox builds keep the bug.

These attacks did no harm, and needed no change: anonymous memory, tmpfs, pipes, sockets, inodes, a full disk, the page cache, a spinning CPU, endless answers and endless headers.

## Wrong guesses

- *"We set the send buffer to 256 KiB."* We did, but gVisor's stack grew it to 1 MiB, because it stops tuning a buffer only if the setter is told to notify. Our first fix left the heap at 442 MiB.
- *"A guest can make the node serve faults without end."* It cannot. Memory that is mapped or freed after a wake never goes to the pager: three attacks of that kind raised the node's CPU by nothing that we could see.
  To make many faults, the attack had to use holes between pages that a dozen sleeps had pushed out of the working set.

## Charging a guest for its faults

With that attack and a tenth of a processor for the guest, 15,000 faults took 6.3 s. They cost the node 0.8 s of CPU time beyond its idle use, which is 1.3 times the guest's own. With four processors they took 0.85 s and cost 1.0 s.
A fault costs the guest too, so its quota already bounds the node's share, and each page can be faulted only once in a wake.
We could take the node's time out of the quota, or pace the pager. Both slow an honest wake when the machine is busy, to recover a factor of about two. We did neither.

## cgroup v2, and a second kernel

This section describes our first try. All the attacks have since passed on cgroup v2: see [cgroup2](cgroup2.md). A guest that uses too much memory now loses a process, and is not ended: see [out-of-memory](out-of-memory.md).

Our machines bind the controllers to v1. `make test-cgroup2` boots Debian's 6.1 in QEMU, with this machine's files read-only and only v2, and runs the attacks
as a systemd service with `Delegate=yes`. The code for v2 needed no change: delegation, limits, kills, sleeps and wakes all worked the first time.

- **It found a real fault.** At first we left a full machine to the kernel, with a limit on all sandboxes together. On Linux 7.3 that killed the hog and no other, in all 25 kills that we looked up, with stalls of up to 2.6 s.
  On 6.1 it had not killed after five minutes: it evicted the programs' text and read it in again, 11 GB of it. So the node now adds up its guests whenever one has grown by 32 MiB, and ends the largest before the limit is met.
- **KVM was there, and did not work.** Nested in our virtual machine it never got past the BIOS in 40 s, where emulation boots in 3. So `make test-cgroup2` always emulates, a wake takes 4 s or more, and it is not part of `make test`.
- **One run hung, and that was the emulator.** The kernel patches its own code when the first CPU quota is set and when the last is lifted. A shell loop that did only that hung the machine within 100 turns.
  With a quota on the service, which never binds, it did 3,000.

The host's load was 100 to 380 throughout. The attacks that `make test-cgroup2` then ran by default passed in 11 minutes. Most of the other attacks passed in separate runs. So did the tests of
`internal/sandbox/gvisor`, except one that assumes that no processor has 3DNow!, which the emulated one does. These did not pass:

- The attack that uses up inodes had not reached its limit after ten minutes, and failed for that. It takes 7 to 14 s unemulated. The test of open files comes after it, and was not run to its end.
- The flood of queries was cut off by our own time limit.
- Once, a template's first boot missed its 30 s.
