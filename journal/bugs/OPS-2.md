# OPS-2. One start on an old copy of the store destroyed the newer data in the real store

## How it showed

A node started on an old copy of its store, as after a boot that missed a mount, and confirmed durable writes there. With the real store back, the actor could not be woken.
A node that had been rebuilt from the copy was accepted by the real store too, and replaced its catalog.

## Cause

`Catalog.Check` asked only whether the store was ahead of the registry.

## Fix

The check goes both ways. The store must have the segment at which the registry's mark was logged, in the registry's generation, or a snapshot that has replaced it.
That also refuses a store that has gone on from a copy along another history, which used to pass for a newer one. Each object now names the registry's lineage,
so two copies of a store that have each been rebuilt are told apart.

With a folder or a bucket, the node stops. With store servers it waits, since those may only seem to be behind while some are down.
`torpor registry rebuild --accept-loss` is the way out if the real store is lost.

If two copies of both the registry and the store have gone on, and the wrong store has since put a snapshot at a later revision than this registry's last segment,
then the registry may pass, or be taken for an old one. That store's real history has been pruned, so nothing is left to compare.

## Test

    go test ./internal/catalog -run 'TestCheckRefusesAStore|TestAStoreThatHasLostItsLastSegment|TestAWriterMendsACatalogWhoseLast'
    go test ./test/scripts -run 'TestAStartOnAnOldCopyOfTheStoreHarmsNothing|TestARebuildFromAnOldCopyOfTheStoreHarmsNothing'

The planted bug is `old-store-passes-the-check`.

## Cost

A store that has lost every copy of its last segment looks like an old copy. A node that started on it used to put a new snapshot. It now refuses, and the
operator must accept the loss of that segment. A last segment that is only damaged is still mended. The mark has eight more bytes, for that segment's number.
A check takes one more read of the registry, and often one more of the store, which was not measured. An object's header has a new field.

## Review

A second engineer broke this twice. An old copy passed if any one of its segments or snapshots was damaged, as one is after a copy that was interrupted. The mark now has its segment's number, and
only damage at that number or above is excused. `TestAnOldCopyOfTheStoreIsRefusedThoughItIsDamaged` failed before that. The other hole is [NEW-40](NEW-40.md), which is mended too.
A store that is put back under a running writer is [NEW-41](NEW-41.md), and has since been mended.

The case "the last segment" rightly left `TestAWriterMendsACatalogThatHasLostAnObject`, since it demanded that a store which is behind be used. Two tests replace it, one for a missing segment and one for a damaged one.
