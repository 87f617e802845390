# NEW-42. On a bucket, a copy of a lone node started while the original was frozen, and both then confirmed changes

## How it showed

A registry was copied, and one of the two idled on. The copy made its inquiry while the original did not run. Both then had a change confirmed, and their histories were mixed in one catalog.

## Cause

A bucket has no lock, so [OPS-5](OPS-5.md) was refused there by an inquiry, which only a running writer answers. The two use different numbers, so neither meets the other's bytes.

## Fix

A lone node on a bucket takes a tenure before it writes the catalog (`catalog/tenure.go`). That deletes the earlier tenures, and a writer reads its own before each rise of the mark.
The new node then checks its registry again, so it sees all that the other has confirmed.

The frozen node may still finish a put. So the new one skips its claims far forward and puts a snapshot, below which no reader looks.

## Test

Both fail without a tenure. They make the calls of a node on a bucket, against a folder.

    go test ./internal/catalog -run 'TestACopyAndAFrozenNode|TestAFrozenNodeLeavesNothing'

## Cost

A lone node on a bucket puts a whole snapshot at each start, before it answers, and makes one more read for each rise of the mark. Neither was measured.
The format has objects of kind 9, and the key `m/skipped`. An older Torpor takes such a registry for an old one. A generation has numbers for about two million starts.

## Review

A reviewer saw both tests fail without a tenure. The first is stricter than the test that it replaced, which also passed if neither node confirmed.
If the original puts a segment between the copy's two checks, both stop. That is safe, and the original can be started again.
