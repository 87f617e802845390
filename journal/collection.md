# Collecting garbage

## The problem

At 600 checkpoints a second, each dropping packs, the store fills within hours. Most of 2,000,000 actors
make no garbage at all, so the cost must follow the garbage. And deleting a live pack loses a user's work.

## The options

We built the last two, and weighed the others on paper.

| option | why not alone |
|---|---|
| the holder deletes what it drops | a crash leaks, and a sleeping actor has no holder to delete it |
| count references | a registry write for each pack |
| mark and sweep | reads every head, and lists the whole store, for each pass |
| **a note in the transaction that makes the garbage** | misses a write that lands very late, and a copy on a server that was down |

So notes do the bulk within a second or two. The scrubber reads every pack anyway, and asks a judge about each.

## Why it needs no locks

A checkpoint names only its parent's packs and its own, so a dropped pack is dead for good, unless [a fork](forks.md) has pinned it. Any node may delete it, at any
time, twice. Nodes split the notes by the list of live nodes, and it does not matter if their lists differ.
The [model](model.md) checks the judge's rule. It fails if head and fence are not read together, or if the holder's newest packs are not spared.

We expected to need a delay, for a holder that has not yet heard of its own commit and still reads the old head.
The checkpoint engine turns to its newest saved checkpoint when a read fails, so there is none.

## Orphans

Nobody knows how many packs a crashed incarnation wrote, and the store cannot list by owner. But their names count upward
from the head. We delete upward until 16 in a row are absent; a save has 6 in flight, so gaps are shorter. The search is
repeated after 30 s for a stalled node, and must then go at least as far as before, since the first has wiped its own trail.
A crash so costs 32 or more deletions of nothing.

## Unknown owners

The obvious rule is that a pack whose owner is not in the registry is dead. It wipes the store when a node is pointed at
a new registry by mistake. A marker in the store that names its registry would not cover a restore, which forgets only some owners.
Instead each uid ends in its template's tag, and the registry remembers every tag that it has made. An unknown
owner is dead only if its tag is ours. A restore forgets the tags, and spares each actor's older fences. That leaks what
was written since the backup, which we prefer to deleting the newest copy of someone's work.

## Checking

`torpor store check` races with all this. It believes a failure only if the head has not moved meanwhile, and otherwise follows
the head. It reads a template's pages once, not once for each actor.
