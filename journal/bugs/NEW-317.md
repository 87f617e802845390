# NEW-317. After a rebuild, an actor that is deleted while a store server restarts is never freed

## How it showed

The tester of the operator's tools found it. Actors were made after a rebuild, and deleted while one server was down for 6 s. Repair then copied their packs back to three servers. That breaks promises 91 and 179.

## Cause

A deletion leaves an absent server's copies to repair. A rebuild drops the keys by which repair knows that an actor of an older template is gone.

## Fix

Repair can now tell a deleted owner from one that the catalog missed, in two ways.

- A new actor's fences start at the floor of the registry's generation. Only this registry gives those out, so a pack that has one, and no owner, is dead.
- The deletion of an actor or a template that came through a rebuild leaves a key that says so. There is at most one for each that a rebuild brought back.
  The rebuild itself writes that key for the owners of loans and notes, which may have been deleted before it.

A rebuild now keeps each family's key, and marks it, so both rules apply only to this cluster's families.
A note that waited for every server was not chosen: it would stay while a server is gone for good, and would not cover an old disk.

## Test

    go test ./test/scripts -run TestADeletionDuringARestartFreesItsRoomAfterARebuild
    go test ./internal/service/gc -run TestWhatIsDeletedAfterARebuildIsFoundDead

## Cost

The registry keeps one small key for good for each deleted actor or template that came through a rebuild.
After a rebuild, a new actor's fences are above 10¹², as those of the older actors are. Its epochs, seqs and count of rollbacks start as before.

## Review

A second engineer found no way to make repair take a live pack. Both new rules need an owner with no record, and the pins and the catalog are still asked afterwards.
On a real cluster with `--hurry`, actors from before and after a rebuild were forked and snapshotted, and then deleted while a store server was down. A second rebuild and a deletion followed.
Every fork, a fork of a fork, and an actor of the snapshot woke from the store, and `torpor store check` passed. A rebuild whose catalog had missed an actor was only read, and not run.
