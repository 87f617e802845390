# Making `--node-memory` true

2027-01-04. Status: in use. [ladder](ladder.md) has since changed how a node makes room.

A node that was given `--node-memory 512MiB` used 4,577 MiB, most of it in the kernel's page cache.
The node now counts each of its own uses of RAM, bounds its page cache, and gives the guests what is left.
Its peak in the same test is 450 MiB. The price is that so small a node spends over half of its memory on itself.

    go test ./test -run TestNodeKeepsItsBounds -v

## The problem

The scheduler summed what the guests held, and an eighth of the bound went to the checkpoint engine. We started a node in a cgroup that
counts memory and sets no limit, with `--node-memory 512MiB` and 6 workers, and called 20 actors of 100 MiB at once, twice
(`TestNodeKeepsItsBounds`). In the table, "processes" is the private memory and the memory files of the node and its sandboxes. All figures
are from a very busy machine.

| peak, in MiB | cgroup | processes |
|---|---|---|
| at first | 4,577 | 1,584 |
| with the page cache bounded, the node's own needs measured, and growth reserved | 672 | 561 |
| with those changes, room set aside for saves, and a margin | 450 | 385 |

The disk cache already kept its bound: 599 of 600 MiB.

## What we considered

- **A cgroup limit on the whole node.** It is exact, and one line. But most of what we hold cannot be reclaimed, so the kernel
  would keep the bound by killing a guest or the node. The kernel could also wait for the writeback of a guest's
  file in the very process that serves that write. Not built.
- **Reading the cgroup's usage.** A node often shares its cgroup, and on cgroup v2 cannot always have its own. Not built.
- **Direct I/O for the disk cache.** There would be no page cache to count, but every wake from `disk` would wait for the disk. Not built.
- **Counting each part, and giving the guests the rest.** Chosen: `internal/daemon/memory.go`.

## The parts

- **Page cache** was 3.5 GiB of the 4.5 GiB. It held the disk cache, the files that unsaved pages spill to, and the store's folder. The disk
  cache and the spill files now share a sixteenth of the bound, by LRU (`internal/support/pagecache`). `fadvise` passes over dirty pages, so they
  are written out first, and a writer that is ahead of the disk does that for its own file. A store in a folder keeps nothing in the page
  cache.
- **The heap.** A fixed Go memory limit makes the collector run without end once more than that is live. So our limit follows the size of
  the live heap.
- **Growth.** A waking actor holds nothing yet, so six were let in at once. Now it reserves what it held last time, or else what its
  template's actors held. A reservation lapses after 10 s without growth ([at first 2 s](steady-tests.md)), or one large actor would make
  all the small actors of its template look large for as long as they were busy.
- **A running guest's file cache** is dropped with `memory.force_empty` or `memory.reclaim`. Lowering the guest's limit would do that too,
  but can kill the guest.

## Wrong guesses

- **That measuring the heap was enough.** The node's heap grew from 92 to 215 MiB within 0.6 s when two saves began, and by then the
  actors had been let in. So the heap's room is set aside whether it is used or not, and a small node uploads 2 packs at a time, not 6.
  The price is that a node of 512 MiB spends over half of it on itself, and runs actors of 100 MiB one at a time.
- **That the spare sandboxes mattered.** Each is 4 MiB. The volume server is 30 to 80 MiB.
- **That actors in RAM may always go first.** In the benchmark `thrash`, at twice the capacity every actor has a request waiting, so none
  was ever idle, and none could be evicted. Of 97 requests, only 11 were wakes from disk. Even those ran only because we let one actor past
  the bound every 2 s, so that the node's memory could grow without limit. Now an actor that has waited 2 s for room displaces the actor in
  RAM that is last in line for a worker, and 78 requests were wakes from disk. That is fair and bounded, but it has a cost: 3.8 answers a
  second against 4.8, though the machine was busier too.
- **That it is enough to displace an actor when a worker is free.** The scheduler gave that worker to an actor in RAM in the same plan, and
  its next plan cancelled the eviction. The unit test passed, but in the benchmark still only 14 of 97 requests were wakes from disk.

## In doubt

One later run of `thrash` fell to 22% of its peak goodput, while the machine's load rose from 17 to 500 and its disk was saturated. We do
not know how much of that was Torpor's fault, and how much the machine's. We have one suspect in Torpor: when the node falls behind in
writing out and dropping its page cache, a wake that reads a cached pack can wait for that pack's writeback.

## What is not bounded

A running guest can grow past its estimate. It cannot be saved before its response begins, and stopping it
frees nothing, so the only way to keep the bound would be to kill it. Instead the node evicts every other actor that it can, and wakes none.
