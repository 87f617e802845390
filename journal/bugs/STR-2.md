# STR-2. A rewind gave up the actor's state for a snapshot that could not be used

A model that tested the store found it. A model that reviewed the design found two more cases, which are DR-4.

## How it showed

- One bit of a snapshot had rotted. The rewind answered 200, the actor's own sound checkpoint was collected, and each read of its file crashed it.
- The snapshot's sandbox build was retired. The rewind answered 200, and every wake was refused.
- The snapshot was cold, and the bucket was away. The actor, which needed no bucket, was halted until that came back, and could not be rebooted.

## Cause

The guest was halted before the snapshot was first opened. The save then read only the snapshot's manifest and ledger, and nothing looked at the build.

## Fix

The gateway pins the snapshot, as before, and then proves it before any node hears of the rewind. The build must be there, and not retired.
Every page is read from the store, past the caches, but for the template's pages that the head has too. A refusal leaves the guest running, and counts no rollback.

To skip all the packs that the head names would be wrong: a frame can be dead in the head, and live in the snapshot.

If the store goes away in the moment between the proof and the save, the actor still waits for it, as at any reboot. Nothing is lost by that.

## Test

`TestARewindToADamagedSnapshotCostsTheActorNothing` in `test/backup`, `TestARewindWhoseBucketIsAwayLeavesTheActorAsItIs` in `test/cold`, and a step of `TestAnOldBuildIsFoundAndRetired`.

The bug's script wants the store's check to name only the snapshot. Since [KB-1](KB-1.md) that also names the actor's fallback, which has the same pack. With that finding left out, the script passes.

## Cost

A rewind reads the snapshot's own bytes once, where it read a few kilobytes. So its time grows with the snapshot's size.
