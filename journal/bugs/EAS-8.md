# EAS-8. Limits that were written down after a failing run (open)

## How it showed

A model that read the changes to the tests found it. Six faults were in the known issues with no id and no test. Three have been mended since. The id now stands for a node that [passes its bound by a sixth](../breaking-sweeps.md#open-growth-after-light-wakes).

## Cause

It is not known. A node may expect too little of a wake from packs.

## Fix

None yet. The test has the scene of that run at a third of its size. On three cores it has not shown the bug: the peak was 1,227 of 1,536 MiB.

These still have no test:

- A restored process can [wait for a descriptor](SBX-14.md). A guest with 323 files and 16 processes, at both limits, did not show it.
- `torpor store check` is slow on a saturated machine. Beside 48 actors with durable requests on two cores, it took only four times as long as at rest.
- A node in `thrash` did not recover on a saturated disk. That run has not been repeated since its mend.

## Test

    HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail make test TESTS='-run TestGrowthAfterLightWakesKeepsTheBoundOnRAM ./test/knownissues'
