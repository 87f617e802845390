# NEW-302. A copy of an idle cluster starts beside the original, on the same `--store`

## How it showed

The tester of the operator's tools found it, in two runs of two. The folder of an idle `torpor up --nodes 2 --store S` was copied, and started on another machine with the same S.
Both clusters confirmed durable writes. The copy's write was then gone, with `Torpor-Rollbacks: 0`. That breaks promises 3, 9, 28 and 196.

## Cause

The fix of [OPS-5](OPS-5.md) covers only a node that stands alone. The copy's registry is level with the catalog, so it passes the check.
The two writers' segments do not collide, because the idle original has used up more numbers.

## Fix

It is open. A node that finds no other node of its cluster running could make the inquiry that a rebuild makes.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon -run TestACopyOfAClusterRefusesItsStore

## Cost

None so far.
