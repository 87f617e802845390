# CHK-1. A node on a registry that was put back overwrote the packs of newer checkpoints

## How it showed

One node was frozen, the registry's members were put back to older disks, and the node was thawed. After a rebuild,
an actor that had given a durable answer could not be woken: every copy of one of its packs had other bytes than its head expected.

## Cause

A pack was named by its owner, its fence and a number. The old registry gave out a fence that another node had used since, and a put
replaces a pack of the same name. The node also saved its actors after it had found that the registry was old.

## Fix

Each incarnation draws a random nonce of 32 bits before its activation. The nonce is in the record, in the name of each pack that the incarnation
writes, and so in the note of its orphans. Two incarnations with one fence therefore share no name, and the garbage of one never names a pack of the other.
That holds even if the node never finds out that its registry is old. If it does find out, it now stops at once: see [CHK-2](CHK-2.md).

The node's `Boot` would have needed no new field, but one process can be given the same fence twice.
A put that fails if the name is taken would not have kept the note of one incarnation's orphans from the other's packs.

## Test

    go test ./internal/service/gc -run 'TestTwoIncarnationsWithOneFenceOverwriteNothing|TestTheGarbageOfAnIncarnationIsNot'
    go test ./internal/router -run TestEachIncarnationNamesItsPacksWithANonceOfItsOwn
    go test ./test/scripts -run TestAnOldRegistryOverwritesNoPack

The planted bugs are `incarnation-draws-no-nonce`, `pack-is-named-by-its-fence-alone` and `orphans-are-found-by-their-fence-alone`.

## Cost

Checkpoints are now in format 4. Format 3 is the same with every nonce zero, so it is still read, as are the registry's older records.
An older node refuses the new records and manifests, and the protocol between nodes is now v3, so this upgrade cannot roll.
The record of an actor that has run is about 11 bytes longer. Speed was not measured.
Two incarnations with one fence draw the same nonce once in four billion times.

## Review

A second engineer saw `TestAnOldRegistryOverwritesNoPack` fail on the old programs, and pass on the new. The script is unchanged.
Each place that names, orders, pins, lends, caches or scrubs a pack was read, and each has the nonce or does not need it. The keys of pins leave it out, but their values have it.
A save's key does not depend on it, but on a random salt of 64 bits. No fault was found.

The catalog's objects have no nonce. A folder and a bucket refuse a second put of a name, but store servers take it, so there only the writer's check keeps an object from being overwritten.
By reading, no way round that check was found. The changes to existing tests add a nonce, and take no assertion away.
