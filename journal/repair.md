# Repair, with no coordinator

2027-01-04. Status: in use.

The store records nowhere where a pack is, so nobody is told when a copy is lost or damaged.
Nodes compare the servers' indexes, and copy or remove packs until each is on its three servers. Every step is safe without a lock.
A dead server's copies are made elsewhere after 43 s, and a wiped server is full again after 8.7 s.

    go test ./internal/storage/store/repair -run '^$' -bench Defaults
    go test ./internal/storage/store/repair

## The problem

No location is recorded ([store.md](store.md)), so nobody is told when a copy goes missing. Disks are lost, emptied, restored
from old images and rot. Meanwhile the collector deletes hundreds of packs a second, and a node that repairs (a *repairer*) and sees a pack on
only one server cannot tell, by looking, whether it is in danger or half deleted.

## Finding what to repair

1. **SeaweedFS's `volume.fix.replication`.** It worked in [our early experiments](early-experiments.md), but needs shared masters and someone to run it.
   It copies whole volumes, and by its source never syncs them.
2. **Walk every actor's newest checkpoint, from the registry.** The cost follows the number of actors, even when nothing is wrong, and it cannot see packs that no checkpoint uses. Not built.
3. **Hints, left by a put that skips a silent server.** They say nothing of a wiped or old disk, so we would need one of the others as well. Not built.
4. **Compare the servers' indexes.** Chosen. A pack is in the same volume under the same key everywhere, at 16 bytes a row.
   A volume is listed only if its counters have changed, or its last review found work, so an idle store costs one status call every 5 s for each node and server.

A server that is lost, wiped, old, added or retiring is then always the same case: a key that is not on exactly its first three servers.

## Why two repairers cannot lose a pack

Nodes share the volumes by rendezvous hashing, and may disagree about who is alive. A lock would need fencing, which the
servers cannot do. Instead each step is safe alone. Copying is idempotent. A good copy is removed only if three that come before it
in the order have just been read, checked and [synced](full-store.md#a-copy-whose-put-failed), so with one list of servers the first three good copies are never removed.

A node that stalls between checking and removing may act on an old list. So it confirms the list with the registry
after checking, and then removes one copy. Before each further removal it puts the three kept copies again, and confirms the list again.
So a stall costs one copy at most, and the next put makes good any kept copy that another node has removed meanwhile.
`TestAStalledTrimPutsItsKeptCopiesAgain` and `TestATrimStopsWhenTheListOfServersChanges` show both steps.
Most tests run three repairers, one of which thinks that it is alone.

Deleted packs do come back, on an old disk. We keep no tombstones: repair asks the collector whether a pack is dead before it
copies, and again afterwards. If the collector cannot say, the pack is copied.

## A retirement that did not end

`TestReplaceEveryServerUnderLoad` once failed on a busy machine: after two minutes, two packs were still on a retiring server.
There were two defects that could each explain that. We did not establish which one it was.

- **A mend removed only one spare.** So three retiring servers took three reviews of the whole store. Now one mend removes them all.
- **A review could wrongly call a volume in order.** It chooses packs by one view, and mends each by the newest. If a server was down only in the newer view,
  the mend did nothing and reported no error. The volume's counters had not changed, so only the scrubber looked at it again.
  Now a volume is in order only if its review found nothing to mend.

The same change made the wait for a retirement cheaper. `Remaining` asks only the retiring server while that is up, and a status is decoded by `encoding/json/v2`.
That package matches names by case, so each field of a status must be spelled exactly as SeaweedFS spells it.

## Vacuum

We had planned to seal a volume before vacuuming it, because of SeaweedFS issue 11410, which lost writes that raced a vacuum.
That was a wrong guess. The bug is only in builds with 5-byte offsets, and sealing would have failed puts whenever another server was down.
`TestVacuumsRaceWrites` runs 100 vacuums of one volume under eight writers, and `TestPowerCut` cuts the power during vacuums.

The danger was elsewhere. A vacuum is two calls, compact and commit, and nothing ties them together. A commit with no compact before it
leaves the volume closed (`TestRevive` does this). By the source, one that follows another caller's
abandoned compact installs a half-written file. So we ask the server's own master, which makes both calls under a lock in the same process.

A vacuum copies what is live. At a threshold of a third, the disk holds at most 1.5 times the live packs, and we copy two bytes
for each one freed. Volumes fill evenly, so those with the most garbage are also vacuumed early, when a sixth of the whole server is garbage. In a model of one actor's churn, that took
the worst use of the disk from 1.26 times the live packs to 1.20, and the bytes copied for each one freed from 1.38 to 1.44. That alone would never give back the last third, so once deletions pause the threshold falls to a fortieth.
Names are hashed evenly over the volumes, so old packs are copied along with short-lived ones. Keeping them apart would
cut that cost, but a name does not say how long its pack will live.

One danger remains, which we found in SeaweedFS's source and did not provoke. While it commits, SeaweedFS ignores an error in writing the needles that arrived
during the vacuum. If something else fills the disk at that instant, that server's copies of those packs are damaged until repair finds them.

## Figures

`BenchmarkDefaults` runs four repairers with their default settings, four servers, and 256 packs of 2 MiB. This is one run, on 32 cores at a load of 100 to 300.

| | |
|---|---|
| CPU of all four servers and repairers, with an empty store | 1.5% of a core |
| CPU of all four servers and repairers, while scrubbing (reading every pack to check it) | 13.5% |
| a wiped server is full again | 8.7 s after it starts |
| a dead server's copies are made elsewhere | 43 s after it dies, of which 30 s are the grace |
| after three quarters are deleted, until the disks hold within 5% of what is live | 13 s |

13.5% was more than an idle cluster should spend, so the scrubber now rests twice as long as it worked, up to an hour.

With real actors on `torpor up --nodes 4`, the servers' folders took 4 MiB when empty, 350 MiB with a template, and 1,422 MiB with
four actors. 15 s after the actors were deleted, they took 352 MiB.

Repair waits 30 s (the grace) before it gives a server up, so that a 20 s stall or a restart moves nothing. For that long a pack may have two reachable copies.

## Moving packs without filling the link

Filling 432 actors over links of 75 MB/s made nodes take servers for silent, and put packs on other servers some 1,700 times. Repair then moved those packs back at its
full rate, all through the benchmark `packed`. Every call to the registry queued behind that, and the p99 passed 500 ms.

- **A lower rate in bytes** would be wrong for a quick link. Not built.
- **Not skipping a server that is only slow** fixes the cause, but such a server is hard to tell from a frozen one. Not built.
- **A share of time.** While a node serves, packs that have all their copies get a sixteenth of each round, one at a time. Those in danger never wait. Chosen.

We ran `torpor bench packed` straight after filling the actors, on four clusters of four real machines, with a round trip of 3 ms.
Each cluster ran both builds, and two clusters began with each build. Times are in ms, and `remote` is a wake from the store.

| | cluster 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| p50 before | 227 | 219 | 214 | 227 |
| p50 after | 140 | 157 | 162 | 174 |
| p99 before | 592 | 542 | 593 | 517 |
| p99 after | **507** | 356 | 389 | 387 |
| the worst `remote`, before | 983 | 977 | 791 | 862 |
| the worst `remote`, after | 1,339 | 624 | 787 | 726 |

The price is that about 1,100 packs were still out of place when a run ended, where there had been none. A wake that needs one reads it over the link. A server that is added under load
fills more slowly too, which we have not timed. At first a pack counted as safe if it had three copies. A reviewer showed that a pack with three copies on one machine then waited too. Now it needs copies on three machines.
