# NEW-125. The packs of a save that was under way at a rebuild stay for good

## How it showed

The audit's inventory called it R10. An actor uploads a pack, the registry is rebuilt before the commit, and the actor is then deleted. The pack stays.

## Cause

A rebuilt registry spares every pack that it does not know, since its catalog may have missed a head or a fork that needs it.

## Fix

A rebuild notes in the record of each actor that was awake where that incarnation's uncommitted packs begin. The actor's deletion gives those to the collector, as a crash does with its orphans.

No such pack is live. It follows the head that the catalog had, and its fence is never used again, so no head or pin of the rebuilt registry can name it.
A fork that the catalog missed cannot come back, because its generation is closed. The same deletion removes the older packs that such a fork would need, as it always did.

If the catalog had missed the wake too, nothing has the names of its packs, and they stay. So do those of an actor that it had missed: nothing is deleted because its owner is unknown.

R10 also names two things that stay by design. A snapshot's tag, of 8 bytes, is the proof that its actors' packs may be deleted. An actor's `lost` must name every range that a crash has undone, for as long as the actor lives.

## Test

    go test ./internal/service/gc -run 'TestASaveThatWasUnderWayAtARebuildIsCollected|TestAForkOutlivesTheStrandedPacks'

## Cost

A record has a new optional part, of about 15 bytes for each rebuild at which its actor was awake. It keeps the first 32.

## Review

A developer who did not write the fix killed a node under an awake actor and rebuilt the registry, twice, on a real cluster. The actor was then forked, rebooted and deleted.
After the collector's second search, the fork woke, and `torpor store check` passed. Reading found no live pack that the new notes can name.
It did find that they can make a deletion too long for its batch: see [NEW-367](NEW-367.md).
