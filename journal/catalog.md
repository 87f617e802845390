# The store describes itself

2027-01-05. Status: in use.

The store keeps a copy of the registry, as a snapshot and a log of segments, and nothing is reported as saved until that copy has it.
An old or lost registry is rebuilt from it with no backup, and without reading a pack: 73 s for 2,000,000 actors, on an overloaded machine.
It adds 7 to 8 ms to a pause or a durable answer on one node, and 20 to 30 ms on three, on that same machine.

    go test ./internal/catalog                    # add -seeds 50 -steps 2000 for a longer run against the simple model
    go test ./test -run 'Rebuil|CatchesUp|Catalog|SecondNode'
    journal/catalog/measure.py                    # see its first lines

## The problem

Before this change, only the registry knew what the store holds, and a lost registry was restored from a backup. That showed in three ways.

- One node with `--store`, whose own folder came back from a snapshot, rolled a durable write back in silence. In `test/rebuild_test.go`, the old
  program answers `one three` for an actor that had been told `one two`, with no rise in `Torpor-Rollbacks`. With its folder emptied, it answers 404.
- A restore from a backup lost the snapshots made since, with their actors, and gave newer actors made-up names.
- That restore searched the packs for newer checkpoints, so it read the whole store: 2.8 PB at the size that we aim for. And it could not tell
  a committed checkpoint from one that a fenced incarnation had uploaded.

## The options

We built only the last. The others lost by reasoning, so they have no numbers.

1. **Search the packs,** as before. It reads everything, and packs have no names, tokens or deletions.
2. **A marker in the store for each actor, written before the commit.** It adds no latency. But it cannot tell a fenced incarnation's checkpoint from a committed one.
3. **A marker in the store for each actor, written after the commit.** There is no cheap way to ask how far the registry's log had come. And the markers can disagree with one another:
   a fork's marker may be there without its source's pin.
4. **A log for each node.** With a thousand nodes, each would have too little to batch, and their logs have no common point in time. A node that is killed between its commit and its write leaves a hole.
5. **One log of the registry's own history.** We chose this. A rebuild gets the registry as it was at one revision, so forks, pins, timers, tokens and notes for the
   collector agree with no special cases. A new kind of key is included with no further work.

The catalog is a snapshot of the registry's keys, and a log of *segments*. One node at a time is its *writer*. A *claim* is the number that the registry gives out
for the catalog's next object. The *mark* is the registry's revision up to which the catalog has every change.

## Details that mattered

**Claims, and not revisions, show that a registry is old.** An old registry's revision soon passes the catalog's, through heartbeats alone.
So each object's number is first committed in the registry, and no client makes a claim until it has checked the counter against the store.

**Whoever waits makes the claim.** Our first design had the writer sort changes into urgent ones and others, which meant decoding records, and guessing who waits.
A claim is now one unconditional put, and the counter is etcd's own version of that key, so claims never conflict. A segment ends at its claim's revision.
That also lets a caller wait for everything so far. The writes that raise the mark come after the claim, so nobody has to wait for those in turn.

**A name is never put twice.** The copies of one name on three servers have no order. So a failed put is not repeated: its changes wait for the next claim.
And each claim belongs to the one node that was the writer at its revision. Every writer learns who that was from the same watch.

**Waiters poll.** A watch on the mark would send each of up to 100 marks a second to 1,000 nodes. Every batch that a client sends reads the mark anyway.

**A snapshot is read in pages, and ends with what changed meanwhile.** One read at a fixed revision would stop etcd's compaction for as long as it took.

**A rebuild raises the actors' counters by its generation, and not by the clock.** The old restore used the time in microseconds, because nothing survived that could count restores. Now the store counts them.

**Tokens survive.** The old restore ended every token, since a backup cannot know the latest revocations. The catalog does know them.

**A second node on the same store looks just like the first with an emptied folder.** We considered a heartbeat in the store, but an idle node would then pay for
43,000 puts a day. Instead the new node leaves an inquiry in the store. A live writer reads that one name each second, and answers with a segment. Every rebuild waits 3 s for that answer.

## Results

All of these come from a machine of 32 cores whose load average was between 80 and 230, with every process on one disk. Read them as upper bounds.
For the first table, the two programs ran side by side and were called in turn, 200 times. Times are in ms, p50 (p90).

| call | one node, before | one node, after | three nodes, before | three nodes, after |
|---|---|---|---|---|
| pause | 41 (65) | 48 (79) | 49 (100) | 78 (141) |
| durable answer | 46 (75) | 54 (83) | 64 (124) | 85 (165) |
| creation of an actor | 3.6 (8.5) | 10 (21) | 6.5 (19) | 25 (68) |
| wake from memory | 23 (41) | 22 (38) | 27 (55) | 36 (73) |
| ordinary answer | 14 (21) | 14 (19) | 16 (29) | 19 (41) |

A wake does not wait for the catalog, yet on three nodes it was 9 ms slower. We guessed that its own segment was competing with it for the disk, and tried putting the segment off by 50 ms.
That gave 36 ms against 40 on three nodes, and no change on one. We still write the segment at once, since it is what exposes an old disk. The rest is unexplained, and needs a quiet machine.

| at 600 wakes a second (`fleet -nice 0 nodes=4 actors=100000 bare rest=15s load=600,40s`) | before | after |
|---|---|---|
| CPU of the four nodes, which do nothing but keep the catalog | 0.8% of a core | 9% of a core |
| CPU of the registry | 2.54 cores | 2.56 cores |
| writes to the registry | 3,178 a second | 3,269 a second |
| puts to the catalog | | 7.6 segments and 144 kB a second, or 240 bytes a wake |
| puts to the catalog, with 1,000 leases and no wakes | | none |
| a wake, p50 and p99 | 100 and 1,561 ms | 269 and 2,696 ms |

The last row is one run of each on a starved machine, and we do not know how much of it is the catalog's. None of those wakes asked for a durable answer.

| with 2,000,000 actors that have never run, on three members and four store servers | |
|---|---|
| a snapshot | 56 MB, in 12 s and in 22 s |
| a rebuild into empty members, when half of the actors are in segments | 73 s and 126 s; 36 s of CPU and 1.5 GiB in the command |
| a rebuild over full members, from a snapshot alone | 112 s and 143 s; 33 s of CPU and 122 MiB |
| the largest heap of a node while they were registered | 223 MiB and 350 MiB |

A rebuild streams the snapshot, but holds the keys of the segments in memory. Those are at most about as many as the snapshot has.

With the writer frozen, a creation on another node took 0.35 to 0.86 s, and 0.48 s at the median of 20.

## What went wrong

- **A hole after the first snapshot.** A writer that had been replaced could start a snapshot after its successor had, and finish first. Readers take the higher number,
  and the successor's log began only where its own snapshot ended. We found that by reading. The test that compares the catalog with a simple model had not found it. The log now goes on from where a first snapshot began.
- **We first took a writer's silence for its death.** On paper, a writer with a slow put or a long snapshot would then be replaced again and again. So a writer at work touches its key
  every 0.1 s, and a replaced writer still finishes its put. The other nodes also wait longer before each takeover, while the mark stands still.
- **The store's [ballast file](full-store.md#keeping-room-to-delete) had the same name as the file with which a test fills the disk.** A segment on a full disk made the store delete the test's file, and the disk was no longer full.

The test against the simple model catches a mark that is raised after a failed put, and changes that a failed put drops. Other tests in the package catch a snapshot
without its last changes, a reader that steps over a hole, and a registry that compacts past the mark. We planted each of those bugs once.

## Not tried

We have not tried Amazon's own S3, where each put adds tens of milliseconds to every durable answer. Nor have we tried a thousand real nodes with the catalog, or the larger records of actors that have run.
