# NEW-42. Two copies of a lone node that start together on one bucket both confirm changes

This is open.

## How it showed

A registry was copied, and one of the two idled on. Both made their checks before either wrote, and both then had a change confirmed. Their histories are mixed in one catalog.

## Cause

A bucket has no lock, so [OPS-5](OPS-5.md) is refused there by an inquiry, which only a running writer answers. The two use different numbers, so neither meets the other's bytes.

## Fix

None has been tried. Each could put a segment at its start, and then look for one that is not its own, as a rebuild does with its bid. The loser's segment would have to be kept out of the catalog.

## Test

It makes the calls of a node on a bucket, against a folder.

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestOfTwoCopiesThatStartTogether

## Cost

None so far.
