# KB-33. A pack that vanishes just after its commit stops every node (open)

## How it showed

[NEW-396](NEW-396.md) has it as its cost. A model that worked on the store showed it in a Go test. A pack was deleted from a shared folder between its commit and the catalog's segment, which is usually 0.1 s at most, and the writer stopped.
A pack that vanishes later costs only its actor.

## Cause

The writer takes a missing pack for the sign that its store is a copy.

## Fix

None was built. If the node that committed has died, the store and the registry are just what they are in NEW-396, where the node must stop.

If that node lives, it could say that its store lacks the pack too. But to go on would then confirm a save that is known to be lost, and let the collector delete the checkpoint before it, since the mark is one number for all actors.
So a fix must also undo that commit, and tell those who wait for it. The stop loses nothing that was confirmed, and `torpor registry rebuild --force` ends it.

[The mends for outages](../outages-make-no-work.md) do not reach it, since this store answers. It needs that undoing of a commit.

Since [KJ-1](KJ-1.md), a pack that a bucket drops at once fails its save, and so never gets this far.

## Test

    go test ./internal/catalog -run TestAPackThatVanishesBeforeItsSegment

## Cost

None.
