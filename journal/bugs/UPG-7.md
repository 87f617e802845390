# UPG-7. A read error during a growth put zeros in place of sound packs

## How it showed

A model that tested upgrades made a lone node's disk fail its reads for a second during `torpor up --nodes 3`. The grown cluster had three copies of zeros for each pack that was read then.

## Cause

A folder's `EIO` was damage, so the pack was copied round its "bad sectors". [STF-3](STF-3.md) made the copy try for 30 s first, but a longer fault still had this end.

## Fix

- A growth fails if the disk gives no byte of a pack. It can be started again.
- A growth and a restore copy each pack that was unreadable once more, at their end.

A restore does not fail in the first case, since it may be the last resort. It names the actors, and can be made again into another place.
A disk that stays away through both tries, while a cache has a part of each pack, still passes for one with bad sectors.

## Test

    go test ./internal/backup -run TestAGrowthMovesNoZerosForADiskThatIsAway

## Cost

A bad sector costs a growth or a restore 30 s more. A pack that is unreadable from end to end holds up a growth, until the operator moves its file away.
