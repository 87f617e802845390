# Forks

## The problem

A fork's first head can simply be its source's: a checkpoint names its packs, and has no chain to replay. The hard part is
[collection](collection.md). That rested on one fact, that only a pack's owner and its template's clones can name it. Now any descendant may, after
the owner has dropped it or is gone. We wanted no cost for actors that never fork, no scan of all actors, and no leak.

Agents fork in three shapes: a fan from one checkpoint, a fork at each of many checkpoints, and a line in which each fork replaces its parent.

## The options

We built the last, and weighed the others on paper.

| option | why not |
|---|---|
| copy the packs | grows with the size |
| count references to each pack | 380 registry writes for each fork of a 1.4 GiB actor |
| make a hidden template of each checkpoint, which holds its own parent | a line of 1,000 forks keeps 1,000 checkpoints, and the last deletion has to walk them all |
| compare a pack's birth and death with the forks' times, as ZFS does | exact for one generation. ZFS then forbids deleting an origin, which we must allow |
| mark and sweep each family | one popular snapshot makes a family of 100,000, and each deletion reads all their manifests |
| pins that point at a manifest, found by a path of ancestors | the path grows with the line, a deleted owner's path must be kept somewhere, and a damaged manifest stops the collector |
| **pins that list their packs, indexed by each pack's owner** | a fork keeps what it has overwritten of its first checkpoint, as a clone does of its template |

A pin refers to no other pin, so a line keeps only its last. And "does anyone need this pack?" is one range read under its owner, with no manifest.
We expected the lists to be too large for the registry. But a save's packs have consecutive numbers, so they are a few runs.

We also expected etcd's 128 operations to limit a pin to about a hundred owners. The limit is on each path through a transaction, so nested ones hold 2,000.

## Why a fork is a step of its source

A router could read the head, and write the fork if the record is unchanged. But a busy source rewrites its record at each request, so that might never win.
And the collector would have to look for pins at every note, of every actor.

So the holder takes the step, between two requests, and the record notes the last pack that was lent. Each note carries that mark, and
packs past it are deleted as before. A source that no node holds needs no node: the router takes the step.

- **The step happens even if a name is taken,** and only the part nested in it fails. Otherwise a late copy could succeed once the name was free,
  and move the record under its holder.
- **Limits are checked before the step,** since a step that fails ends the incarnation.
- **The price:** a fork of a sleeper moves its record, so a wake that was waiting for a worker starts again.

## Order matters four times

[The model](../test/model/pins.pml) has 1.5 million states, and breaks without each of these.

1. The fork is conditional on the source's record, or its packs may have been dropped since the manifest was read.
2. The collector reads the owner's head before the pins. The other way round, a fork and then a drop fit between the two.
3. It reads the pins at one revision. Between two pages, a pack can pass from a later pin to an earlier.
4. A pin goes before its packs are judged. Otherwise two pins each spare a pack for the other, and it leaks.

One more leak is outside the model. A deleted actor's manifest is the only list of its packs, and the last pin to go might take that pack first. So such a note waits for the deletion's.

## Restore

A backup is not one moment. Pins are read after records and templates, so a holder whose pin is missing was deleted, and is left out. A source's mark may
be older than its pin, so a restore raises it. Two cases come from the search of the store:

- A fork that was made since the backup has no pin. It gets one of what its newest checkpoint borrows.
- A deleted source's lent checkpoint looks just like an actor that was made since. An owner that a pin names, and that has no record, stays deleted.

## Compaction

It used to leave all packs of other owners alone. A line of forks would then gather a small pack from every generation. Now it may spend its credit on inherited packs, as
the source would have. It does not clean them at any cost, since the pin keeps them and nothing would be freed. A built template's packs are still never copied.

## Where it wakes

Until its first save, a fork prefers its source's last node and group. Its own packs go to a group of its own. The source's group would keep every later wake local,
but would put a thousand forks on three machines. We have not measured those later wakes over a real network.

## Results

One node with a folder as its store, on a shared machine of 32 cores at a load of 40 to 60. So trust the bytes more than the times. Each is the median and the worst of 20, in ms,
from [fork_cost_test.go](forks/fork_cost_test.go). The large guest has 400 MiB of memory and 1 GiB of files, and a request rewrites 4 MiB.

| | 1 MiB of data | stored, KiB | 1,424 MiB | stored, KiB |
|---|---|---|---|---|
| a fork of a sleeping source | 7, 10 | 0 | 10, 21 | 0 |
| 100 forks in one call | 16, 20 | 0 | 20, 32 | 0 |
| a snapshot of a sleeping source | 8, 14 | 0 | 10, 18 | 0 |
| a fork of a running source, after a request | 42, 57 | 383 | 102, 148 | 5,119 |
| a pause, for comparison | 35, 71 | 472 | 91, 105 | 5,673 |
| a fork's first request, from the store | 84, 140 | | 372, 416 | |
| its source's, for comparison | 77, 111 | | 352, 607 | |
| a fork's first save | 44, 79 | 433 | 72, 82 | 5,175 |

The manifest is read to list the packs, so the time does grow a little. A running source pays for one save, of what it changed.

1,000 forks of a source of 100 MiB, with the real registry and engine and no sandbox, once each on the same machine ([pin_cost_test.go](forks/pin_cost_test.go)):

| shape | registry, bytes a fork, without its indexes | packs held (the last head names) | to prove a pack free | to free all |
|---|---|---|---|---|
| one checkpoint | 126 | 26 (25) | 1 ms | 0.3 s |
| 1,000 checkpoints | 189 | 1,026 (30) | 7 ms | 1.8 s |
| a line | only the last is left | 28 (27) | 1 ms | 0.1 s |

## How it is tested

`internal/collect` plays random histories over the real registry, engine, collector and judge, beside a naive twin. One kind compares the store with the exact set of
packs that should be there. Others race three collectors and the scrubber, or restore a backup. 80 histories of 300 steps passed (`-fork-seeds 20 -fork-steps 300`).

We then took out 21 guards of the code, one at a time. The random histories missed both that protect a built template from its snapshots, since some snapshot
always happened to pin it, so those have a test of their own. One is redundant. The tests catch the other 20.

`TestForksWhileNodesDie` forks real sandboxes while nodes are killed, at random and at each step. With `-fork-kills 16 -fork-servers` it made 545 forks and snapshots,
10 of them by a call that got no answer, and each held what it should.

An outsider then read the pins, the collector, the judge and the restore against races of fork, commit, delete and unpin, late copies and ids used again, and found no fault.
That was by reading, but for [forks of checkpoints of format 1](encryption.md#a-review).

## Left undone

- A pin could shrink as its forks overwrite it. That needs a registry write at their commits.
- Each snapshot leaves a key of 8 bytes for good, as any template does, so that the scrubber knows its actors' packs for ours.
- The list of templates has no pages, and `store check` reads shared packs once for each fork.
