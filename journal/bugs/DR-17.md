# DR-17. A fork of a partly cold actor held a worker while it waited for the bucket

## How it showed

A model that reviewed the design found it by reading. A test of the registry then showed that the fork's record did not say that it needs the cold tier. It was not run on a cluster.

## Cause

A record says so by `NeedsTier`, or by a manifest that is itself cold. A cold actor that has been woken and saved has its manifest in the store, and older packs in the bucket.
Its fork did not get the flag. Nor did an actor of its snapshot.

## Fix

A fork takes its source's flag. A new actor gets it if its snapshot lists a cold pack. A fork that was made earlier gets it at its first save.

## Test

    go test ./internal/registry -run TestACopyOfAPartlyColdActorNeedsTheColdTier

## Cost

Each creation from a template decodes that template's list of packs. The time was not measured.

## Review

A model that did not write the fix read it and repeated its test, and found no fault. It did not try it on a cluster.
