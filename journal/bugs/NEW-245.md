# NEW-245. A segment that a reader ignored hid confirmed ones

## How it showed

The reviewer of [NEW-118](NEW-118.md), whose fix caused it, found it by reading.

Two of four store servers are down. Three nodes in turn confirm a change, each with its first interim segment, and so each in an era of its own.
The writer's puts fail meanwhile, but may leave copies. If the last of those came just before the third era, and the registry is then lost, a rebuild finds the catalog broken.
With `--accept-loss` it gives up all three changes.

## Cause

The writer's segment goes on from the mark, so the reader ignored the first era's interim segment in its favour. It then ignored the writer's too, because the third era goes on from before its end.
Nothing was left to cover the first change. A late segment of a lost history could hide confirmed ones in the same way.

## Fix

A segment that is ignored hides no other, so the reader takes the eras from the latest to the earliest. The segment from which a kept one goes on is then always kept, or covered by another that is.

## Test

    go test ./internal/catalog -run TestASegmentThatIsIgnoredHidesNoOther

It fails without the fix.

## Cost

None.

## Review

A developer who did not write the fix checked the argument by hand, and ran 900 random steps against a real registry and a folder. The steps were interim segments, segments, new eras,
snapshots with and without pruning, and puts that landed late and out of order. After each, a reader found every confirmed change, and the check passed. Nothing was found.
