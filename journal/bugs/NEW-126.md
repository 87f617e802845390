# NEW-126. The room that deletions free is not kept for the save that has waited

This is fixed for a folder and for store servers. For a bucket it is a stated limit. It is what the fix of [D2](D2.md) leaves. Nothing is lost, and it ends with more deletions or more disk.

## How it showed

It was found in the work on D2. A save of 12 MiB is refused, and a deletion frees 16 MiB. A new actor saves 6 MiB before the first is tried again, which then does not fit.
docs/full-store.md promises recovery within two minutes of deletions that free room for the largest unsaved actor's changes.

## Cause

Room goes to whichever put comes first. A large save is tried again only every few seconds, and servers free their room a volume at a time.

## Fix

In a folder, a save that is refused has a claim for the size of its changes. While that fits, a later save that would take its room is refused.
A claim stops nobody if it does not fit, if its save has failed with that much room, or if its actor has left the node.

The same claims were tried with two nodes, and the second node took the room. Store servers needed three more things:

- **Every node knows of a claim.** A node writes its four oldest in the registry, and they count while it has a lease. Each later save measures the store itself.
  We first meant the waiting node to say when its claim fits, but the room would be gone before the others had heard.
- **Garbage counts as room,** since room comes back a volume at a time. A claim that has counted on garbage for two minutes is raised, like one that has failed with room.
- **Servers that share a disk each report all of its room.** So a claim counts once one copy would fit, and keeps room for three. If it then fails, it next counts when three fit, or with a quarter more room.

On servers a save under 32 MiB has no claim. A busy store that is nearly full refuses many such saves for a moment ([NEW-61](NEW-61.md)), and we expect that their claims would add to that. We did not try it.

A bucket does not say how much room it has.

## Test

    go test ./internal/storage/checkpoint -run 'SaveThatHasWaited|TestASaveThatWaitsHoldsUpNoOtherInVain'
    go test ./internal/service/upkeep -run TestFullServersKeepTheirGarbageForASaveThatWaitsOnAnotherNode

## Cost

In a store that has just been full, a save that would fit can be refused until the waiting one has had its try. That is up to about 10 s later, or two minutes if it waits for a vacuum.
While any claim stands, each save first asks every server for its status.

## Review

The first test fails without the fix, and is as strict as it was. The package's other tests pass. A claim lapsed once its own save began to write, which is mended as [NEW-295](NEW-295.md).

The code leaves two narrower gaps in a folder. A save that fits only when it is compressed has no claim that counts. And saves that begin together, before the waiting one's try, are each compared with the same spare room.
