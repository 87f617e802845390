# One cache of a template's files for each node

2027-01-05. Status: in use, in `internal/sandbox/volume/templatemount` and patch 0111. A warm template's memory is [now shared too](shared-memory.md).

Each actor's mount had a page cache of its own, which was mostly the template's programs and packages, and was cold at every wake from packs.
Now a node mounts each template once, read-only, and the sentry (gVisor's kernel) reads and maps a file from there until the actor changes it.
A workspace holds 100 to 160 MiB less, and a walk of a cold tree takes a quarter of the round trips that it did.

    go test ./test/files -run 'Stories/(unchanged_files|template_)' && go test ./test -run 'ShareTheirTemplates|DamagedPageOfATemplate'
    torpor bench workspace --kinds typescript,python --tiers store --wakes 20 -- --share-templates=false   # and without that flag

## The problem

[Our early experiments](early-experiments.md) found that a workspace made 863 reads of its disk after a wake to run `echo`, and 3,256 to run
`rg`. Even in a small actor, a tool's first use cost 40 to 120 ms more than its second use. Awake, the benchmark's workspaces held 150 to
470 MiB of cached files each. A parked workspace added 379 ms at the median if it had to read its files again, and 325 ms if it kept them,
for 180 MiB more.

## The options

| option | verdict |
|---|---|
| overlayfs, with the template below | Not built. It would share folders and inodes too. But a first write copies the whole file, so a sleep would no longer cost what changed. See [file-tree](file-tree.md). |
| sharing blocks under ext4 | The checkpoint engine's cache of frames does that already. The kernel caches a file's pages for each inode of each mount, so each actor still has a copy, and a round trip to get it. |
| the node opens each file for the sentry, by its inode number | Not built. It would follow renamed files, and could charge the pages to the node. But it adds a round trip to every `open`. |
| **the sentry opens the same path on a read-only mount** | Chosen. It costs two more `statx` calls for a file's first open. |

## How the sentry knows that a file is unchanged

The sentry compares the inode number, the birth time and the ctime of the two files, and the size, mode and mtime as well. The path is only
a hint. The host's kernel moves the ctime at every change, also at the first store to a mapped page, and no system call can set the ctime.
So `touch -r` does not deceive the sentry. Nothing is saved: each restore looks again, and so forks, snapshots, reboots and nodes that do
not share all need no code. For the sentry to be deceived, a node's clock would have to give a later write the very nanosecond at which the
template's file was last changed.

We considered a mark on each file, which the sentry would remove before a write. That needs no clock. But only the files of the original tar
would have it, and not those that a warm template made as it booted, or that `npm install` put in a snapshot.

**Moving to the actor's own file.** gVisor can already replace a file's descriptor and mappings, for overlayfs. A write must first move the
file from the template's copy to the actor's. But gVisor opens the file for writing first, and invalidates the mappings after it has let go
of its lock. A second thread could open the file, write, and then read the template's page through a mapping. So we move the file in a step
of its own, under a lock of its own, before any descriptor for writing exists. The two copies are equal throughout that step.

## A page that cannot be read

A failed read kills a guest before it can see the error. The simplest rule for a shared mount would kill all of its users, and so roll back
actors that never needed that page. The loop device does not say whose read it is. So the node holds the failed read back, and asks every
user to stop its tasks and move to its own files. A guest that is waiting for the page cannot stop, and is killed after 10 s.

A sandbox that is killed while it waits for one of the template's folders cannot die until that read ends. So the node
[fails such a read](bugs/NEW-158.md) if it is slow. A living guest that waited for it too opens its own copy of the file.

## Counting the pages once

The kernel charges a page to the cgroup that first touches it, and leaves it there. So the first actor would look 150 MiB larger than the
others, and be parked first. To drop its cache would take the pages from all. And once it had gone, nobody would count them.

- The node counts the distinct blocks that each mount has read, and takes that from the guests' part of `--node-memory`.
- From a sandbox's own total, the node subtracts the part of its file cache that its own volume cannot account for.
- After it has dropped a sandbox's cache, the node reads the template's blocks again. From then on they are charged to the node.
- To give pages back, the node opens each file by its handle and evicts it, and asks `mincore` what has stayed.

Both estimates err towards counting a page twice.

## What it gained

Each row is one run of 21 or 28 wakes from the store, with tools in random order. Runs of one kind were made at the same time, at a load of
75 to 110 on 32 cores. They came before working sets were matched to the request. With sharing, the template's mount stays from one wake to
the next, as it does on a node that has other actors of that template.

| workspace | its own RAM when awake, MiB | added time, p50 / p90, ms | mean time in the guest, ms |
|---|---|---|---|
| TypeScript, not sharing | 878 | 590 / 1,482 | 595 |
| TypeScript, sharing | 721 | 214 / 1,559 | 509 |
| Python, not sharing | 447 | 443 / 1,323 | 477 |
| Python, sharing | 345 | 582 / 1,362 | 419 |
| Python, sharing, but with a new mount at each wake and nothing read ahead | 345 | 677 / 1,910 | 761 |

The RAM is a clear gain. The times are within the noise of such short runs, except for the last row. The slow wakes wait for memory, and not
for files.

**The slow wakes with a new mount were a mistake of ours.** An actor's working set no longer has the blocks that it shares, so after a
failover nothing was read ahead. Now each checkpoint lists the first 64 MiB that the mount read, in order, and a new mount reads those. As
in [serial-reads](serial-reads.md), it leaves out one chunk in 16, so that the list forgets what nobody wants. These three runs of the
Python workspace were then made at the same time, at a load of about 60:

| the template | added time, p50 / p90, ms | mean restore, ms | mean time in the guest, ms | CPU time for a request, ms |
|---|---|---|---|---|
| is not shared | 192 / 635 | 68 | 182 | 1,329 |
| is shared, and mounted already | 110 / 640 | 65 | 152 | 1,008 |
| is shared, and mounted anew at each wake, reading the checkpoint's list ahead | 212 / 776 | 94 | 190 | 1,604 |

So an actor that is the only one of its template on a node still pays a little for sharing.

In every Python run, the tool `edit` got an empty answer from its language server, and so did less work than it should. It did the same in a
plain `chroot`, so that was a fault of the benchmark. No other answer was wrong. In a crowd of 12 workspaces of all three kinds, the node
held 413 MiB of shared files for them all.

Sharing costs a node one loop device and one mount for each template in use, and a sandbox one descriptor. It writes nothing to the local
disk.

## Fewer round trips for folders

Every block is encrypted at rest, so the kernel cannot read one from the local disk by itself. `ublk` or NBD would save the second process
that relays each read, but our hosts have neither. So the round trips remain, and we made them fewer.

We logged the reads of a walk that calls `lstat` on every file of a cold mount. Five in six were single blocks of folders, and they were
mostly neighbours. Now, at the second such read in a window of blocks, the node looks at the rest of that window, and asks the kernel for
those that are folders. It knows them by the checksum entry at their end. This needs no history, so it also serves a tool's first use.

| window, in blocks | TypeScript project of 63,730 entries: reads, and then ms | Python project of 3,342 entries: reads, and then ms | blocks read for Python |
|---|---|---|---|
| none | 3,056, 1,536 | 384, 135 | 624 |
| 32 | 783, 766 | 80, 48 | 667 |
| **64** | 711, 710 | 62, 44 | 667 |
| 256 | 569, 727 | 54, 40 | 795 |

The times are the best of three, on the host with no sandbox. Of the 711 reads that are left, 500 are inode tables, which ext4 reads 16
blocks at a time, in two requests that overlap.

## Why a warm template's memory is not shared

A guest's memory is one file, which the sentry and the guest's processes all map as shared, and the pager finds changed pages by write
faults on it. A page can be in only one file. To share it, the sentry would have to map the template's pages from a second file, and move
each into its own at the first write, in every process that has it mapped. gVisor can do that only for private mappings of files. That is a
change to its memory manager, and each first write would cost a fault in the sentry. It would not help the workspaces, which start their own
servers, and it would open the side channel of [SECURITY.md](../SECURITY.md) to heaps that hold secrets. Clones do share the template's
decrypted frames in the engine's cache.
