# EAS-3. Spilled pages still swamp the disk (open)

## How it showed

A model that read the changes to the tests found it. Since [CHC-10](CHC-10.md), the scenarios' ballast is compressed and hardly spills.
With four guests of 280 MiB of random pages, on a disk of 30 MB/s, the creation of an actor took up to 4.8 s.

## Cause

Pages that do not compress spill raw, at the disk's full speed, and the registry's syncs wait behind them.

## Fix

None yet. Spills need pacing. No scenario of `torpor verify` has such a ballast yet.

## Test

    HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail make test TESTS='-run TestSpilledPagesHoldUpNoRegistry ./test/knownissues'
