# Attacking the path of memory and files

2027-01-04. Status: a record of a review. Both bugs that it found are fixed.

The pager had just changed in two ways that could have shown a guest a wrong byte.
A reviewer ran a program that knows what each of its bytes should be, through over 6,000 wakes under harsh conditions.
It saw no wrong byte. It found that a store outage could kill processes, and that some of a guest's memory was not counted.

    go test ./internal/sandbox/gvisor -run 'TestMemorySurvivesAnyHistory|TestHolesThatAreFilledAfterAWakeCountAsResident'

The reviewer's program is not in the repository, so the review cannot be rerun. The command runs the nearest tests.

## How we attacked it

Page faults had [moved to a userfaultfd](heaps.md), and the pager had begun to install pages without holding its lock. The reviewer wrote
neither change.

A C program with a model of every byte ran in real sandboxes, in up to 80 processes or 8 threads. At random it read, wrote, forked, vforked,
ran `exec`, `mremap`, `mprotect`, `madvise` and `mmap` over old pages, and passed absent pages to pipes, futexes and signal handlers. Its
memory was private, shared, in memfds and in files. It was frozen, saved and restored at random, a few times a second, with none, some or
all of it prefetched.

The runs varied in their conditions: no userfaultfd, limits of 3 address spaces and 60 mappings, two busy processors, the race detector,
pauses put into each place where the pager could race, and five actors on one engine and volume server over a store that failed or stalled.
That made over 6,000 wakes, on a busy 32-core machine.

To see whether the program could find a bug, we took out the step in which a save waits for pages that are being installed. **Twice the
program still passed.** Its prefetch installed one piece at a time, so few pages were ever being installed during a save. With several
installs at once, the broken code failed in 5 runs of 6, and the real code in none.

## What it found

The review found no wrong byte, but it found two other bugs.

- **A store that was away for 30 s killed processes.** A fault on a mapped file cannot be interrupted, and gVisor kills a process whose
  thread ignores an interrupt for so long. The rest of the guest ran on, and was saved. That hit 3 actors of 10, and with patch 0042 none
  of 20. A fault on memory can be interrupted, and was never hit. The patch removes no defence. gVisor only ever killed such a process while
  another thread waited, so a guest could always hold up its own freeze.
- **Holes that the pager fills were counted by nobody.** A hole is a page that has no stored contents. The kernel charges them to the node.
  A guest that used 192 MiB of a sparse heap counted as 16 MiB.

We did not try a host whose files in RAM get huge pages, a host with swap, or any kernel but 7.3.
