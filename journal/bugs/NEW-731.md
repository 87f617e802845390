# NEW-731. After an upgrade from format 3, the data key counted as lost, and rot in old packs stayed

## How it showed

A cluster was made by a real build of format 3, and started with one of format 4. `store check` then said "key of the data: it has 0 of 3 good copies", and `store retire` advised `--accept-loss`. The key was sound.
One flipped byte in one copy of an old pack was found by the scrubber again and again, and never mended.

## Cause

The test of whether an object is authentic wrapped its payload again, with today's version in the header, and compared. So every object of an older format was a forgery.

Repair spares a damaged copy until it has an authentic one, since its sound copy may be forged ([NEW-450](NEW-450.md)). No pack of format 3 has a tag, so none was ever authentic.

## Fix

An object may have any version that can be read. For a pack whose name has no nonce, two servers that agree count as proof, if no third contradicts them. Damaged copies vote too, if they can be pieced together.

| also weighed | why not |
|---|---|
| Give the old packs tags | A pack never changes, and whoever tags it must trust its bytes first |
| Check each frame's own tag | Only the index says where frames end, and dead frames are in no index |
| Let two copies vouch for any pack | Two forged copies could then displace a rotten true one of any actor |

## Test

    go test ./internal/storage/datakey -run TestAnObjectOfEachReadableFormatIsAuthentic
    go test ./internal/storage/store/repair -run 'TestRotInAPackWithNoTag|TestTwoForgedCopies'
    go test ./test/upgrade

## Cost

A template's packs have no nonce either. So two forged copies of one of those, or of a pack of format 3, can displace a third that is true but rotten. They never displace a sound one.
