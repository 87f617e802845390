# Collecting garbage

2027-01-04. Status: in use. Restoring from a backup, which one section mentions, was replaced by [the catalog](catalog.md).

Every checkpoint leaves dead packs in the store, and deleting a live one would lose a user's work.
So the transaction that makes garbage also writes a note of it, and any node deletes what the notes name. The scrubber finds what they miss.
Most garbage goes within a second or two, with no locks, and a sleeping actor causes no notes.

    go test ./internal/service/gc

## The problem

At 600 checkpoints a second, each dropping packs, the store fills within hours. Most of 2,000,000 actors
make no garbage at all, so the cost must follow the garbage. And deleting a live pack loses a user's work.

## The options

We built the last two options, and weighed the others on paper.

| option | why it is not enough alone |
|---|---|
| the actor's node deletes the packs that it drops | A crash leaks packs, and a sleeping actor has no node to delete it |
| count references | It costs a registry write for each pack |
| mark and sweep | Each pass reads every actor's newest checkpoint, and lists the whole store |
| **a note in the transaction that makes the garbage** | It misses a write that lands very late, and a copy on a server that was down |

So the notes remove most garbage within a second or two. The scrubber reads every pack anyway, to check it. For each pack it also asks the *judge*, the function that says whether a pack is dead.

## Why it needs no locks

A checkpoint names only its parent's packs and its own, so a dropped pack is dead for good, unless [a fork](forks.md) has pinned it. Any node may delete it, at any
time, twice. Nodes split the notes by the list of live nodes, and it does not matter if their lists differ.
The [model](model.md) checks the judge's rule. That check fails if an actor's head and fence are not read together, or if the newest packs of the actor's holder are not spared.

We expected to need a delay, for a holder that has not yet heard of its own commit and still reads the old head.
But the checkpoint engine turns to its newest saved checkpoint when a read fails, so no delay is needed.

Since this was written, one wait has been added: no pack is deleted until [the catalog](catalog.md) has the step that made it garbage.

## Orphans

Nobody knows how many packs a crashed incarnation wrote, and the store cannot list by owner. But their names count upward
from the head. So the collector deletes upward until 16 in a row are absent. A save has 6 packs in flight, so its gaps are shorter than that. The search is
repeated after 30 s, in case the node was only stalled. It must then go at least as far as before, since the first search has deleted the packs that would lead it on.
So a crash costs 32 or more deletions of packs that do not exist.

## Unknown owners

The obvious rule is that a pack whose owner is not in the registry is dead. It wipes the store when a node is pointed at
a new registry by mistake. A marker in the store that names its registry would not have covered a restore from a backup, which forgot only some owners.
Instead each uid ends in its template's tag, and the registry remembers every tag that it has made. An unknown
owner is dead only if its tag is ours. A restore forgot the tags, and spared each actor's older fences. That leaked what
was written since the backup, which we preferred to deleting the newest copy of someone's work.

`torpor registry rebuild` has since replaced the restore. The judge likewise spares the packs of owners that a rebuild may have forgotten.

## Checking

`torpor store check` runs while packs are being deleted. So it believes a failure only if the actor's head has not moved meanwhile, and otherwise follows
the head. It reads a template's pages once, not once for each actor.
