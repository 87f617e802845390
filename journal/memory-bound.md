# Making `--node-memory` true

## The problem

The scheduler summed what the guests held, and an eighth went to the checkpoint engine. We started a node in a
cgroup that only counts, with `--node-memory 512MiB` and 6 workers, and called 20 actors of 100 MiB at once, twice
(`TestNodeKeepsItsBounds`). "Processes" is their private memory and their memory files. All figures are from a very busy machine.

| peak, in MiB | cgroup | processes |
|---|---|---|
| at first | 4,577 | 1,584 |
| with the page cache bounded, the node's own needs measured, and growth reserved | 672 | 561 |
| with room set aside for saves, and a margin | 450 | 385 |

The disk cache already kept its bound: 599 of 600 MiB.

## What we considered

- **A cgroup limit on the whole node.** It is exact, and one line. But most of what we hold cannot be reclaimed, so the kernel
  would keep the bound by killing a guest or the node. It could also wait for the writeback of a guest's
  file in the very process that serves that write. Not built.
- **Reading the cgroup's usage.** A node often shares its cgroup, and on v2 cannot always have its own. Not built.
- **Direct I/O for the disk cache.** No page cache to count, but every wake from `disk` would wait for the disk. Not built.
- **Counting each part, and giving the guests the rest.** Chosen: `internal/daemon/memory.go`.

## The parts

- **Page cache** was 3.5 GiB of the 4.5: the disk cache, spill files, and the folder store. The first two now
  share a sixteenth of the bound, by LRU (`internal/pagecache`). `fadvise` passes over dirty pages, so they are
  written out first, and a writer that is ahead of the disk does that for its own file. The folder store keeps nothing warm.
- **The heap.** A fixed Go memory limit makes the collector run without end once more than that is live. Ours follows the live heap.
- **Growth.** A waking actor holds nothing yet, so six were let in at once. Now it reserves what it held last time, or else what
  its template's actors held. A reservation lapses after 10 s without growth ([at first 2 s](steady-tests.md)), or one large actor would make all its small
  siblings look large for as long as they were busy.
- **A running guest's file cache** is dropped with `memory.force_empty` or `memory.reclaim`. Lowering its limit would do it too, but can kill.

## Wrong guesses

- **That measuring the heap was enough.** It grew from 92 to 215 MiB within 0.6 s when two saves began, and by then the
  actors were in. So the heap's room is set aside whether it is used or not, and a small node uploads 2 packs at a time, not 6.
  The price is that a node of 512 MiB spends over half of it on itself, and runs actors of 100 MiB one at a time.
- **That the spares mattered.** Each is 4 MiB. The volume server is 30 to 80.
- **That actors in RAM may always go first.** In `thrash` at twice the capacity every actor has a request waiting, so none was ever
  idle, and none could be evicted. Of 97 requests, 11 were wakes from disk, and only because we let one past the bound every 2 s,
  which had no end. Now an actor that has waited 2 s for room displaces the last in line, and 78 were. That is fair and
  bounded, and not free: 3.8 answers a second against 4.8, though the machine was busier too.
- **That it is enough to displace when a worker is free.** The worker went to an actor in RAM in the same plan, and the next
  plan took the order back. The unit test passed; the benchmark still showed 14 of 97.

## In doubt

One later run of `thrash` fell to 22% of its peak goodput, while the machine's load rose from 17 to 500 and its disk was
saturated. We have not told our part from the machine's. One suspect is ours: when the cooling falls behind, a
wake that reads a cached pack can wait for that pack's writeback.

## What is not bounded

A running guest that grows past its estimate. It cannot be saved before its response begins, and stopping it
frees nothing, so the only way to keep the bound would be to kill it. The node evicts all else, and wakes nobody.
