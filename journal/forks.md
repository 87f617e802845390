# Forks

2027-01-04. Status: in use. The section on restoring from a backup was replaced by [the catalog](catalog.md).

A fork shares its source's packs, so the collector must know when no descendant needs a pack any more.
Each fork or snapshot therefore has a *pin* in the registry, which lists the packs that it borrowed, and is indexed by their owners.
A fork of a sleeping actor of 1,424 MiB takes 10 ms and stores nothing. Actors that never fork pay nothing.

    go test ./internal/service/gc -run Fork
    go test ./test -run TestForksWhileNodesDie

The first lines of [fork_cost_test.go](forks/fork_cost_test.go) and [pin_cost_test.go](forks/pin_cost_test.go) say how to repeat the tables.

## The problem

A fork's first checkpoint can simply be its source's, because a checkpoint names its packs, and has no chain to replay. The hard part is
[collecting garbage](collection.md). That rested on one fact, that only a pack's owner and its template's clones can name the pack. Now any descendant may, even after
the owner has dropped it or is gone. We wanted no cost for actors that never fork, no scan of all actors, and no leak.

Coding agents fork in three shapes: many forks from one checkpoint, a fork at each of many checkpoints, and a line in which each fork replaces its parent.

## The options

We built the last option, and weighed the others on paper.

| option | drawback |
|---|---|
| copy the packs | The cost grows with the actor's size |
| count references to each pack | It takes 380 registry writes for each fork of a 1.4 GiB actor |
| make a hidden template of each checkpoint, which holds its own parent | A line of 1,000 forks keeps 1,000 checkpoints, and the last deletion has to walk them all |
| compare a pack's birth and death with the forks' times, as ZFS does | It is exact for only one generation. ZFS then forbids deleting an origin, which we must allow |
| mark and sweep each family of forks | One popular snapshot makes a family of 100,000, and each deletion reads all their manifests |
| pins that point at a manifest, found by a path of ancestors | The path grows with the line, a deleted owner's path must be kept somewhere, and a damaged manifest stops the collector |
| **pins that list their packs, indexed by each pack's owner** | A fork keeps even what it has overwritten of its first checkpoint, as a clone does of its template |

A pin refers to no other pin, so a line of forks keeps only its last pin. And to learn whether anyone needs a pack takes one range read under the pack's owner, with no manifest.
We expected the lists to be too large for the registry. But a save's packs have consecutive numbers, so they are a few runs.

We also expected etcd's 128 operations to limit a pin to about a hundred owners. The limit is on each path through a transaction, so nested ones hold 2,000.

## Why a fork is a step of its source

A router could read the head, and write the fork if the record is unchanged. But a busy source rewrites its record at each request, so that might never win.
And the collector would have to look for pins at every note, of every actor.

So the node that holds the source takes the step, between two requests, and the source's record notes the last pack that was lent. Each note of garbage carries that pack's number, and
later packs are deleted as before. If no node holds the source, the router takes the step.

- **The step happens even if the fork's name is taken,** and only the part nested in it fails. Otherwise a late copy of the transaction could succeed once the name was free,
  and change the record without its holder knowing.
- **Limits are checked before the step,** since a step that fails ends the incarnation.
- **The price** is that a fork of a sleeping actor changes its record, so a wake that was waiting for a worker starts again.

## Order matters four times

[The model](../test/model/pins.pml) has 1.5 million states, and fails without each of these rules.

1. The fork is conditional on the source's record, or its packs may have been dropped since the manifest was read.
2. The collector reads the owner's head before the pins. The other way round, a fork and then a drop fit between the two.
3. The collector reads the pins at one revision. Otherwise a pack can pass from a later pin to an earlier one, between two pages of the read.
4. A pin is deleted before its packs are judged. Otherwise two pins each spare a pack for the other, and the pack leaks.

One more leak is outside the model. A deleted actor's manifest is the only list of its packs, and the removal of the last pin might delete the manifest's own pack first. So the note of a removed pin waits for the note of the deletion.

## Restoring from a backup (replaced)

This code is gone. [A rebuild from the catalog](catalog.md) gets the registry as it was at one revision, and needs none of these cases.

A backup was not one moment. Pins were read after records and templates, so an owner whose pin was missing had been deleted, and was left out. A source's note of its last lent pack could
be older than its pin, so a restore raised it. Two cases came from the restore's search of the store:

- A fork that was made since the backup had no pin. It got a pin of what its newest checkpoint borrowed.
- A deleted source's lent checkpoint looked just like an actor that was made since. So an owner that a pin named, and that had no record, stayed deleted.

## Compaction

Compaction used to leave all packs of other owners alone. A line of forks would then gather a small pack from every generation. Now a fork may spend [its credit](compaction.md) on inherited packs, as
the source would have. It never goes beyond its credit for them, since the pin keeps them and nothing would be freed. A built template's packs are still never copied.

## Where it wakes

An actor's *group* is the machines that hold its packs. Until its first save, a fork prefers its source's last node and group. Its own packs go to a group of its own. Using the source's group would keep every later wake local,
but would put a thousand forks on three machines. We have not measured those later wakes over a real network.

## Results

We used one node with a folder as its store, on a shared machine of 32 cores at a load of 40 to 60. So trust the bytes more than the times. Each time is the median and the worst of 20, in ms,
from [fork_cost_test.go](forks/fork_cost_test.go). The large guest has 400 MiB of memory and 1 GiB of files, and a request rewrites 4 MiB.

| | a guest with 1 MiB of data: ms | stored, KiB | a guest with 1,424 MiB: ms | stored, KiB |
|---|---|---|---|---|
| a fork of a sleeping source | 7, 10 | 0 | 10, 21 | 0 |
| 100 forks in one call | 16, 20 | 0 | 20, 32 | 0 |
| a snapshot of a sleeping source | 8, 14 | 0 | 10, 18 | 0 |
| a fork of a running source, after a request | 42, 57 | 383 | 102, 148 | 5,119 |
| a pause, for comparison | 35, 71 | 472 | 91, 105 | 5,673 |
| a fork's first request, from the store | 84, 140 | | 372, 416 | |
| the source's request from the store, for comparison | 77, 111 | | 352, 607 | |
| a fork's first save | 44, 79 | 433 | 72, 82 | 5,175 |

The manifest is read to list the packs, so the time does grow a little. A running source pays for one save, of what it changed.

We also made 1,000 forks of a source of 100 MiB, with the real registry and checkpoint engine and no sandbox. Each shape ran once, on the same machine ([pin_cost_test.go](forks/pin_cost_test.go)):

| shape | bytes in the registry for each fork, without its indexes | packs held (and packs that the last checkpoint names) | time to prove a pack free | time to free all |
|---|---|---|---|---|
| all forks from one checkpoint | 126 | 26 (25) | 1 ms | 0.3 s |
| a fork at each of 1,000 checkpoints | 189 | 1,026 (30) | 7 ms | 1.8 s |
| a line, in which each fork replaces its parent | only the last pin is left | 28 (27) | 1 ms | 0.1 s |

Those bytes were measured in a backup. The program now counts every key and value that the catalog keeps, which gave 186 bytes a fork for one checkpoint.

## How it is tested

The tests of `internal/service/gc` play random histories over the real registry, checkpoint engine and collector, beside a simple model. One kind compares the store with the exact set of
packs that should be there. Others race three collectors and the scrubber, or restored a backup (they now rebuild the registry). 80 histories of 300 steps passed (`-fork-seeds 20 -fork-steps 300`).

We then took out 21 guards of the code, one at a time. The random histories missed both that protect a built template from its snapshots, since some snapshot
always happened to pin the template, so those two have a test of their own. One guard is redundant. The tests catch the other 20.

`TestForksWhileNodesDie` forks real sandboxes while nodes are killed, at random and at each step. With `-fork-kills 16 -fork-servers` it made 545 forks and snapshots,
10 of them by a call that got no answer, and each held what it should.

An outsider then read the pins, the collector and the restore. They looked for races of fork, commit, delete and unpin, for late copies of transactions and for ids used again, and found no fault.
They only read the code, except that they ran [forks of checkpoints of format 1](encryption.md#a-review).

## Left undone

- A pin could shrink as its forks overwrite it. That needs a registry write at their commits.
- Each snapshot leaves a key of 8 bytes for good, as any template does, so that the scrubber knows its actors' packs for ours.
- The list of templates has no pages, and `store check` reads shared packs once for each fork.
