# Making `--node-memory` true

2027-01-04. Status: in use. [ladder](ladder.md) has since changed how a node makes room.

A node that was given `--node-memory 512MiB` used 4,577 MiB, most of it in the kernel's page cache.
The node now counts each of its own uses of RAM, bounds its page cache, and gives the guests what is left.
[Saves later turned out to pass the bound](#saves-passed-the-bound), and now have their room set aside too.
Its peak in the same test is about 420 MiB. The price is that so small a node spends over half of its memory on itself.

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

## Saves passed the bound

2027-01-05. `TestACrowdGoesDownTheLadderWithinTheBounds` had failed three times, with 1,030, 1,054 and 1,039 MiB of 1,024. After the first failure we had only
left more slack. This time we had the node log its cgroup's `memory.stat`, its heap and the scheduler's table every 50 ms, and took a heap profile at the peak.

**The highest peaks all came at the same kind of moment: three frozen guests were being saved at once.** The guests held what the scheduler thought they did.
They had been let in while the node's own part was small, and the saves then made it grow. To close a guest was no help, since it must be saved first.

| at the worst peak, in MiB | set aside | held |
|---|---|---|
| the node's process | 224 | 273 |
| the page cache of the node's files | 64 | 142 |
| the margin | 64 | |

| cause | change | test |
|---|---|---|
| Each save had up to five buffers of 4 MiB for packs, and any number of saves could run. Pooled buffers were 61 MiB of the heap. | All saves share a number of large buffers, out of the engine's memory. A pack of up to 512 KiB needs none, so a small save never waits. | `TestSavesShareTheRoomForPacksWhileTheStoreIsSlow` |
| Each of those packs was in the page cache twice, for the store's folder and for the disk cache, before any budget counted it. | The margin has room for both copies, now that their number is bounded. | `TestACrowdGoesDownTheLadderWithinTheBounds` |
| The heap's room was too small for a full engine. The limit follows the live heap, so it rose in every large save. | The room is worked out by the same rule as the limit. | `TestACrowdGoesDownTheLadderWithinTheBounds` |
| The kernel read ahead in spill files, by up to 8 MiB at a time on this disk, and the budget never saw that. | The node reads ahead itself, by 256 KiB, and counts it. | `TestTheKernelCachesNoMoreOfASpillFileThanTheBudgetCounts` |
| The writer of a file under 1 MiB never waited for the disk. We found this by reading. | It waits once the budget is 4 MiB over. | `TestSmallFilesCannotOutrunASlowDisk` |
| The volume server kept 60 to 90 MiB for minutes after a burst of writes. | It gives buffers back within 2 s, and keeps about 40 MiB. It has 64 set aside. | `TestTheBuffersOfABurstAreGivenBack` |

These are all of our runs of the crowd, in MiB, at a load of 25 to 140 on 32 cores. We slowed the disk with `blkio.throttle`, and the processors with a quota.
In the three slow runs before the change, we lifted the limits once the first saves had reached their peak. Three of the later runs lacked the change to the volume server.

| conditions | before | after |
|---|---|---|
| no limits | 899, 930, 986, 1,004, **1,028**, **1,048** | 761, 769, 774, 774, 777, 780, 782, 784, 807 |
| one processor | 857 | 774 |
| a disk of 4 to 10 MiB/s before, and of 30 after | **1,026**, **1,039** | 834 |
| one processor, and 40 MiB/s | not run | 830 |
| 0.4 processors, and 15 MiB/s | **1,068** | 814 |

Part of that gap is luck, since a third guest of 183 MiB no longer fits. So we also ran guests of 143 and of 66 MiB, which fill the guests' part.
They reached 818 and 783 MiB with no limits, and 851 and 815 with a disk of 40 MiB/s.
`TestNodeKeepsItsBounds`, whose bound is 512 MiB, went from 489 MiB to 415, and reached 423 with 1.5 processors and 60 MiB/s.

**The price is paid by small nodes.** The guests of a node of 1 GiB get 455 MiB, and had 580. In the crowd, the node closes about 21 sandboxes, and closed about 7.
In four pairs of runs the test took 56 s on average, and had taken 41. At 8 GiB the old margin and the old room for the heap already covered all this, so guests lose at most the volume server's 64 MiB.

Our wrong guesses:

- **That a guest or a move had outgrown its estimate.** In no log that we checked did the guests hold more than they were given when they were let in.
- **That it took a slow disk.** The first run with no limits failed. A starved processor even hides the fault, because fewer saves overlap.

We rejected three designs without building them. To run one large save at a time would keep a save of 5 MiB behind one of 5 GiB. To charge each guest for
its own save's buffers would cost a node of 100 workers 3 GiB. Direct I/O for the store's folder would spare one copy of each pack, but needs aligned lengths.

## A crowd that ran out of time

2027-01-05. In a run of the whole suite, at a load of 450 to 660, a request of `TestNodeKeepsItsBounds` was held for four minutes and refused.
We suspected a stall in the scheduler's two new lines, or that the guests' smaller part had made actors go one at a time.

**Both guesses were wrong.** We logged the scheduler's table at each change. Each actor is let in, answers, is saved and is closed, and the next follows at once.
Only the last actor of a round, and those that are called one by one, are lowered. The guests get 172 MiB and an actor takes 122, so they go one at a time.
The first round costs 1.8 s of processor time for each actor, or 36 s for all twenty, and did so before the changes too.

**The test's cluster was short of processor time.** Its cgroup is meant only to count, but a new cgroup also weighs as much as one thread.
The servers of every other test's cluster [weigh as much as 100](starvation.md). In the failed run, no other node's log that we have shows etcd being late.
The table gives the first round of four actors, in seconds, with one run for each figure. The machine's own load was 70 to 160.

| conditions | before the room for saves was set aside | after | with `Holder.Prefetch` |
|---|---|---|---|
| no limits | 8.0 | 7.6 | not run |
| four processors, shared with 40 busy programs | 155 | 146 | not run |
| the same, and the cgroup weighs as much as 32 threads | not run | 11.9 | not run |
| a disk of 60 MB and 150 operations a second, each way | 21.7, 25.0 | 26.5, 27.8 | 23.8 |

We did find one smaller loss. Without the kernel's reading ahead, a save waited for the disk once for each 256 KiB of its spill file.
A save now asks for the next 4 MiB of its own pages at once. On the slow disk, that took the round's reads from 2,339 to 1,628.

We rejected two designs without building them:

- **To lend the saves' room to a second guest.** The node peaks at about 420 MiB with one guest, so a second of 122 would pass the bound of 512.
- **To save a frozen guest straight from its memory.** This is still worth doing. A small node now writes about 220 MiB and reads 70 to store a guest of 100,
  because the cut spills to the disk first. But a request may thaw the guest during the upload, so its pages would have to be copied at that moment.

## In doubt

One later run of `thrash` fell to 22% of its peak goodput, while the machine's load rose from 17 to 500 and its disk was saturated. We do
not know how much of that was Torpor's fault, and how much the machine's. We have one suspect in Torpor: when the node falls behind in
writing out and dropping its page cache, a wake that reads a cached pack can wait for that pack's writeback.

## What is not bounded

A running guest can grow past its estimate. It cannot be saved before its response begins, and stopping it
frees nothing, so the only way to keep the bound would be to kill it. Instead the node evicts every other actor that it can, and wakes none.

Two smaller things are measured every 200 ms and taken from the guests' part, but have no room set aside beyond the margin:

- Each large save holds up to 4 MiB of encoded pages while it waits for a buffer.
- The volume server can pass its 64 MiB if many guests write at once.

[remote-wakes](remote-wakes.md#two-gaps-in-the-memory-bound) has since bounded what waits for a slow disk cache, and the page cache of direct reads.

Below about 640 MiB, the guests' minimum of 192 MiB overlaps the margin.
