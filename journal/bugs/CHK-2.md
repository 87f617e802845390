# CHK-2. Nodes that had refused an old registry still collected its notes, and deleted the packs of live heads

## How it showed

One node was frozen, the registry's members were put back to older disks, and the node was thawed. After a rebuild, heads named packs that no server had.

## Cause

The thawed node left notes of garbage in the old registry. The other nodes had met `ErrReplaced`, but their collectors ran on while they stopped.
`Registry.page` read the notes with none of the conditions of `Registry.run`. `AwaitCatalog` then compared a note's revision in the old
registry with the mark that the node remembered from the real one, and returned at once. Nothing asked the store whose registry this was.

## Fix

Two rules, each of which is enough for this case.

- **A node that finds its registry old, replaced or superseded stops at once.** That finding is now a state of the registry's client, which
  `Registry.Disown` also sets for what is learnt from the store. From then on the client sends no transaction, and its mark is zero.
  The node's lifetime ends with it, also during a start or a stop. That ends the collector, repair and every save, and closes every connection.
  `page` is followed by a read that has the conditions of `run`.
- **A deletion needs fresh proof that this registry is the store's present one.** After the catalog has the step that made a pack dead, the collector
  and the scrubber check the registry against the store (`gc.Proof`). If the check cannot be made, the garbage is kept.

## Test

    go test ./internal/service/gc -run 'TestANodeThatKnewTheRealRegistryCollectsNothingFromAnOldOne|TestADeletionNeedsTheStoresWord'
    go test ./internal/daemon -run TestANodeThatFindsItsRegistryWrongSavesAndAnswersNothingMore
    go test ./test/scripts -run TestAnOldRegistryCollectsNoLivePack

The first two put a real member back to a copy of its disk, and depend on no timing. The planted bugs are
`notes-come-from-any-registry`, `deletion-needs-no-proof` and `wrong-node-goes-on`.

## Cost

A node that has garbage lists the catalog and reads its last segment, about once for each scan of its notes. An idle node does neither.
Each page of a listing takes one more read of the registry, which shares a batch with other reads. Neither was measured.
No garbage is deleted while the catalog cannot be listed. A node that stops in this way breaks off its clients' connections, as a crash does.

## Review

A second engineer saw `TestAnOldRegistryCollectsNoLivePack` fail on the old programs, and pass on the new. The script is unchanged, and the two planted bugs that were reworded are as strict.
Nothing showed that a real node gives its collector a `gc.Proof`, and a nil one skips the check. `TestANodesCollectorAsksTheStoreBeforeItDeletes` now does, with the planted bug `node-collects-without-proof`.
The scrubber's proof is set in the same place, and has no such test.

`TestANodeThatFindsItsRegistryWrongSavesAndAnswersNothingMore` failed once on a swamped machine: its request got 504 a moment before the connections were closed.
The API now drops an answer that it has not yet sent when the registry is found to be wrong.
A reviewer found the cause: a connection that is being closed ends its request just before it closes its socket. With a pause between the two, the test failed each time without that change, and never with it.
