# KB-10. A registry passed its check against the store of its own copy

## How it showed

[OPS-2](OPS-2.md) suspected it. A model that worked on the store showed it in a Go test. A registry and its store were copied, and both pairs made changes, idled, and pruned their catalogs. One registry then passed against the other's store.

## Cause

Any snapshot that ended after the mark's segment was taken to have replaced it. Its claim was too old to look up. The check saw only changes that the store had from the registry's idle time, and not changes that the store lacked.

## Fix

A snapshot's header already has the revision of its latest change. If a key of the registry was last changed after that, and before the snapshot's end, the snapshot is not this registry's. The check now looks for such a key, when a snapshot stands in for the segment.

It reads only the first 50,000 keys, since every node of an idle cluster of millions would otherwise read them all at its start. Two histories whose last changes have the same revision also still pass.
A random name for each change, in the mark and in each snapshot, would close both. That changes the mark's format, and was not built.

## Test

    go test ./internal/catalog -run WhoseOtherHistoryHasBeenPruned

## Cost

Up to ten more reads of the registry in a check, if nothing has changed since the catalog's last snapshot. The time was not measured.

## Review

A model tried to make the check refuse a sound store, and could not. Under `--hurry` it left a snapshot last in the catalog, let the cluster idle, killed every process, and started it.
It did so after a restore, a growth, a rebuild and a change of the secret, and with the snapshots of the releases of formats 3 to 8.
Its build had one line more, which showed that the check ran each time, but for format 3, whose headers lack the revision. After a stop in order the check never ran.
It read that every key which lasts today lasted in each release. To make a fleeting key last would break that, and could refuse an upgrade. No large registry was tried.

## The second fix, which mostly replaced the first

The mark now has the random id of its segment's claim. A snapshot waits until the mark has passed its end, and notes that id. All marks from then until the next segment name the same one, so the check compares two strings and reads no key.

- Writing the test showed a second hole in the first fix. A history that differs only by a deletion leaves no key to compare, so it passed at any size: `TestCheckRefusesAStoreWhoseOtherHistoryLacksADeletion`.
- Our first idea was to read the mark at the snapshot's start, with no wait. A segment that is on its way then is logged later and pruned, and a sound store would be refused.
- The wait ends after 2 s, since a full store may need the snapshot first. Such a snapshot names no segment. Nor does a term's first snapshot or one from before format 9.
- We first let those pass, since a segment follows each. But the check of another history looks past that segment, and so passed what the first fix had refused. For those snapshots it compares keys again: `TestCheckRefusesAStoreWhoseOtherHistoryEndsInAFirstSnapshot`.

## The third fix, for a snapshot that names no segment

Comparing revisions missed a deletion, and stopped at 50,000 keys. Such a snapshot is now compared whole: a sum of the hashes of its keys and values must equal that of the registry's, read at the revision of the snapshot or of the mark.

    go test ./internal/catalog -run FirstSnapshot

- With 50,000 actors and changed keys, the test failed before and passed after, but took 45 s. The one that is kept has 5,000, and a deletion.
- A plain refusal was ruled out. A sound cluster gets there, if it idles after a snapshot whose wait for the mark ran out, or after one of format 8.
- Reading the keys as they are now would not do, since a key may have been deleted after the mark. The read is at one revision. If that is compacted meanwhile, it goes on at the new mark, which has the same keys unless there was a segment.
- If the registry has compacted its history past its own mark, nothing can be compared, and the store is refused with that reason.
- If a part of the snapshot is damaged, only revisions are compared, for all keys. A refusal would leave no whole copy of the registry in use.
- It costs one read of the registry and of the snapshot at each check, until the next segment. That was not timed at two million actors.
