# NEW-42. On a bucket, a copy of a lone node starts while the original is frozen, and both then confirm changes

This is open.

## How it showed

A registry was copied, and one of the two idled on. The copy made its inquiry while the original did not run. Both then had a change confirmed, and their histories were mixed in one catalog.

## Cause

A bucket has no lock, so [OPS-5](OPS-5.md) is refused there by an inquiry, which only a running writer answers. The two use different numbers, so neither meets the other's bytes.

## Fix

The case of two copies that start together is mended, as OPS-5 says. This case has not been tried. A start could put a closure for the boot that its registry names,
and a lone writer could look for that along with its generation's.

## Test

It makes the calls of a node on a bucket, against a folder.

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestACopyAndAFrozenNode

## Cost

None so far.
