# NEW-126. The room that deletions free is not kept for the save that has waited

This is fixed for a store in a folder, and open for store servers and buckets. It is what the fix of [D2](D2.md) leaves. Nothing is lost, and it ends with more deletions or more disk.

## How it showed

It was found in the work on D2. A save of 12 MiB is refused, and a deletion frees 16 MiB. A new actor saves 6 MiB before the first is tried again, which then does not fit.
docs/full-store.md promises recovery within two minutes of deletions that free room for the largest unsaved actor's changes.

## Cause

Room goes to whichever put comes first. A large save is tried again only every few seconds, and servers free their room a volume at a time.

## Fix

In a folder, a save that is refused has a claim for the size of its changes. While that fits, a later save that would take its room is refused.
A claim stops nobody if it does not fit, if its save has failed with that much room, or if its actor has left the node.

The same claims were tried with two nodes, and the second node took the room, as the marked test shows. Store servers need three more things, none of which has been built:

- Every node must know of a claim, and it must lapse when its node is lost.
- Room comes back a volume at a time, so a claim must hold room before it fits. It then stops other actors, without knowing whether it ever will.
- Servers that share a disk each report all of its room, so a node cannot tell whether three copies fit.

A bucket does not say how much room it has.

## Test

    go test ./internal/storage/checkpoint -run 'TestTheRoomThatADeletionFreesGoesToTheSaveThatHasWaited|TestASaveThatWaitsHoldsUpNoOtherInVain'
    KNOWN_BUGS=fail go test ./internal/storage/checkpoint -run TestAnotherNodeLeavesTheRoomToTheSaveThatHasWaited

## Cost

In a folder that has just been full, a save that would fit can be refused until the waiting one has had its try, which is up to about 10 s later.

## Review

The first test fails without the fix, and is as strict as it was. The package's other tests pass. A claim lapsed once its own save began to write, which is mended as [NEW-295](NEW-295.md).

The code leaves two narrower gaps in a folder. A save that fits only when it is compressed has no claim that counts. And saves that begin together, before the waiting one's try, are each compared with the same spare room.
