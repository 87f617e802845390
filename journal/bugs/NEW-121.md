# NEW-121. A pack whose copies had each rotted somewhere got no good copy

## How it showed

The audit's inventory called it D4: the next vacuum dropped all three copies of such a pack. The fix of [STO-11](STO-11.md) ended that.
But repair still called the pack hopeless. Each damaged frame was left with two copies or one, and a replaced disk was never filled again, so the loss of a disk or two lost data.

## Cause

Repair copied only whole packs.

## Fix

Repair reads the damaged copies as they are, and pieces the pack together. The copies first vote on each byte. Failing that, it tries each copy's version of each stretch in which they differ, up to 1,024 combinations.
It takes a result only if the pack's checksum passes, and removes no damaged copy until a server has synced a good one.

A pack that is damaged in one place in every copy cannot be made whole. Its copies stay as they are, and it gets no new ones.

## Test

    go test ./internal/storage/store/repair -run 'TestAPackIsPiecedTogether|TestDamagedCopiesStay'

## Cost

Each scrub of a hopeless pack reads its copies once more, and computes up to 1,025 checksums.

## Review

A second engineer found no way to lose a damaged copy before a good one is synced. A put adds a needle and leaves the old one, and `TestDamagedCopiesStayUntilAGoodOneIsStored` fails without the guard against an erasure.
A hopeless pack that is also out of place, or short of a copy, pays the cost above at every review, and not only at every scrub.
That test failed once on an overloaded machine, because it gave repair two minutes to go over a large pack several times. It now calls repair itself, twice, and makes the same checks.
