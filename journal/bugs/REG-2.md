# REG-2. If the store was a few seconds late, a node adopted an old registry for good

## How it showed

One node was frozen, the members were put back to old disks, and the store servers came up 20 s after them. The thawed node then wrote the old
registry's history on top of the catalog. A durable write was lost with `Torpor-Rollbacks: 0`, and a rebuild said that nothing needed to change.

## Cause

A new writer checked the registry against the catalog for 5 s. If the store could not be read, it logged a warning and went on.
Its first segment raised the mark, and after that no check could tell that the registry was old.

## Fix

What cannot be checked has not passed. `term.checkAgain` tries until a check passes or fails for good, and reports trouble meanwhile, so that
another node can take over. Until then the term puts no segment and raises no mark, and the node puts no snapshot and prunes nothing.
The check needs only a listing, so it passes with two of four store servers down, and on a full store.

## Test

    go test ./internal/catalog -run TestAWriterPutsNothingUntilACheckHasPassed
    go test ./test -run TestAFrozenNodeRefusesOldMembersThoughTheStoreIsLate

The planted bug is `writer-goes-on-unchecked`.

## Cost

While the catalog cannot be listed, no new writer can write it, even if three servers would take a put. That takes three servers down in a store of six or more.

## Review

A second engineer read every path that puts a segment, an interim segment or a snapshot, or that prunes. Each comes after a check that has passed. The check itself had a hole, which is [NEW-40](NEW-40.md), and is mended.
