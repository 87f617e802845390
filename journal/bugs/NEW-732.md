# NEW-732. A deleted actor's packs stayed in nodes' disk caches

## How it showed

An actor that had run on three nodes was deleted. Two of them kept its packs until their caches needed the room. The packs are encrypted, but under a key that every node has.

## Cause

A DELETE told only the last node to drop its disk cache, and the others only their RAM. A node that was down heard nothing. The last node also dropped the packs that the actor's forks still read.

## Fix

A DELETE tells every node, and waits only for the last one that ran the actor. Each asks the registry which of the packs that it has are pinned, and drops the rest.
A sweep finds what that leaves. It asks about every owner in the cache after a start, and then goes round slowly.

| also weighed | why not |
|---|---|
| Every node watches all deletions | It still needs the sweep, for the time that it was down, and a thousand watches carry every record's changes |
| Wait for every node, as `pause?drop=true` does | Built first. Each DELETE would take 2 s while any node is frozen, which in a large cluster is always |
| Sweep only | A full cache has tens of thousands of owners, so a quick sweep on every node would swamp the registry |

## Test

    go test ./test -run TestADeletedActorsPacksLeaveEveryNodesCache

## Cost

The other nodes drop their packs just after the answer. A node that has some of the actor's packs makes one or two reads of the registry.
The sweeps of a whole cluster ask about 100 owners a second at most, or one a second for each node if that is more. So a node that was only cut off may keep a deleted actor's packs for one round, which is half an hour for 50,000 owners in a small cluster.
