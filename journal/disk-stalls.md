# What stalls a disk

2027-01-10. Status: in use, in `internal/support/writeout` and SeaweedFS's patch 0050.

A write to the registry once took 1.4 s, and a wake waits for several such syncs. A disk serves its queue in order, so a sync waits for every byte that is ahead of it.
Nodes and store servers now write out a MiB at a time, with three on their way. Beside 16 packs on a disk of 125 MB/s, the slowest sync fell from about 500 ms to 100.
On a disk of 1,400 MB/s that costs a fifth of the rate at which packs are written.

    TMPDIR=FOLDER go test -run none -bench . ./internal/support/writeout
    journal/disk-stalls/probe.py FOLDER 5

## The cause

[probe.py](disk-stalls/probe.py) syncs 512 bytes and reads 4 KiB again and again, while each kind of work takes its turn with 96 MiB.
The disk is virtual, with one queue, `mq-deadline`, and ext4 mounted with `discard`. Others used it too. Times are in ms, as p50 and worst.

| meanwhile | a sync | a read | the work took |
|---|---|---|---|
| nothing | 0.3, 13 | 0.1, 10 | |
| packs of 4 MiB are written and synced, one at a time | 1.7, 6 | 1.6, 5 | 117 |
| two at a time | 3.9, 6 | 3.8, 7 | 84 |
| eight at a time | 0.5, 25 | 2.5, 25 | 66 |
| eight at a time are written out with no sync, as a cache does | 15, 36 | 0.5, 24 | 68 |
| the 24 files are unlinked | 1.1, 5 | 0.2, 3 | 37 |
| just after any of these | 0.4, 7 | 0.2, 7 | |

**A wait is the bytes in flight over the disk's rate,** for reads as for syncs. So the limit is one piece's time, and 1.4 s on this disk means about 2 GB in the queue. These of ours had no bound:

| writer | most bytes at once |
|---|---|
| the packs of saves, in a folder or on a server | 128 MiB for each node that uploads |
| the disk cache and spilled pages, which the kernel writes out together once they are 30 s old | the budget for their cached pages, up to 1 GiB |
| an eviction from that budget | one whole spill file |
| the sync that ends a vacuum | one whole volume |

We did not meet the stall of 1.4 s again, so we have not shown which of these made it. Another program's writes on the same disk would do the same, and still do.

## The options

| option | verdict |
|---|---|
| I/O priorities of the kernel | Not built. They order only what the host has not yet handed to the device, they need a scheduler that most NVMe disks lack, and they belong to threads, which Go shares. |
| The link's queue, with its measured window | Not built. It measures reads, and a write that finds its pages clean would pass for a very quick disk. |
| **A fixed number of pieces in flight** | Chosen. Reads and small syncs take no turn, so they go first. |
| To write a cache's pages out at once | Not built. Most spilled pages are gone within seconds, and a save would wait for twice its bytes. They are written after 10 s. |

`sync_file_range` takes a failed write's error from the descriptor, and a later `fsync` then succeeds. So the pieces are written inside the sync, which returns their error.

## What it gains

These are three runs of the benchmark, in turn. The cap was a cgroup's, which works in slices of 100 ms, so no sync under it can be much quicker than that.

| disk | slowest sync, ms: at once | in pieces | MB/s: at once | in pieces |
|---|---|---|---|---|
| as it is, shared with others | 53, 40, 78 | 27, 10, 62 | 1,366, 1,637, 748 | 1,154, 1,284, 589 |
| capped at 125 MB/s | 493, 584, 485 | 99, 99, 103 | 134, 133, 147 | 131, 131, 129 |

A disk that takes 10 ms over any write would get only 300 MB/s from a process. We have not measured one.

We have not measured a whole cluster with and without this, nor a storm on a saturated store.

## Wrong guesses

- We suspected unlinks, since this file system discards blocks as it frees them. They add under 1 ms.
- We expected a sync to pay for what the device had cached before it. Just after 96 MiB it was as quick as ever.
