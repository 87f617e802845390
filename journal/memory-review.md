# Attacking the path of memory and files

After faults moved to a userfaultfd, and installs out from under the lock, someone who wrote neither tried to make a guest see a wrong byte.

## How

A C program with a model of every byte ran in real sandboxes, in up to 80 processes or 8 threads. At random it read, wrote, forked, vforked,
ran `exec`, `mremap`, `mprotect`, `madvise` and `mmap` over old pages, and passed absent pages to pipes, futexes and signal handlers. Its memory was
private, shared, in memfds and in files. It was frozen, saved and restored at random, a few times a second, with none, some or all of it prefetched.

The runs varied: no userfaultfd, limits of 3 address spaces and 60 mappings, two busy processors, the race detector, pauses put into
each of the pager's windows, and five actors on one engine and volume server over a store that failed or stalled. That made over 6,000 wakes, on a busy 32-core machine.

To see whether it could fail, we took out the save's wait for installs. **Twice it passed.** Its prefetch was one install at a time,
so few pages were ever in the window. With installs side by side it failed in 5 runs of 6, and the real code in none.

## What it found

No wrong byte, and two other bugs.

- **A store that was away for 30 s killed processes.** A fault on a mapped file cannot be interrupted, and gVisor kills a process whose thread ignores it for so long.
  The rest of the guest ran on, and was saved. That hit 3 actors of 10, and with patch 0042 none of 20. A fault on memory can be interrupted, and was never hit.
  We lose no defence: gVisor only ever did so while another thread waited, so a guest could always hold up its own freeze.
- **Holes that the pager fills were counted by nobody.** The kernel charges them to the node. A guest that used 192 MiB of a sparse heap counted as 16.

Not tried: a host whose files in RAM get huge pages, swap, and any kernel but 7.3.
