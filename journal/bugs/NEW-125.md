# NEW-125. The packs of a save that was under way at a rebuild stay for good

This is open. It costs only room.

## How it showed

The audit's inventory called it R10. An actor uploads a pack, the registry is rebuilt before the commit, and the actor is then deleted. The pack stays.

## Cause

A rebuilt registry spares every pack that it does not know, since its catalog may have missed a head or a fork that needs it.

## Fix

None has been tried. The deletion of an actor could collect the packs of the fence that it had at the rebuild, once it is proved that no fork of a lost catalog can come back.

R10 also names two things that stay by design. A snapshot's tag, of 8 bytes, is the proof that its actors' packs may be deleted. An actor's `lost` must name every range that a crash has undone, for as long as the actor lives.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon/gc -run TestASaveThatWasUnderWayAtARebuildIsCollected

## Cost

None so far.
