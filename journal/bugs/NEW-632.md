# NEW-632. The scenario `all-leases` could thaw the nodes before their leases had run out

## How it showed

The fix of [NEW-630](NEW-630.md) was tried on two cores of a machine at a load of 300. No actor was rolled back,
but the scenario failed with "the run is too weak to count: node-1 lost its lease 2 times, want 3".

## Cause

The scenario was wrong. It says that it stops every node "until all have run out", but it stopped them for 8 s.
A slow registry [takes longer to end a lease](../../docs/protocol.md), on purpose, so in that run the third fault ended none.

## Fix

The nodes are still stopped for 8 s, and then for as long as any of them has a lease. All the checks are as before.

## Test

    torpor verify all-leases

## Cost

None to the system. On a quick machine the stop is longer by one connection to the registry and four reads.

## Review

The old scenario was wrong, and the new one is as strict. [The second reader's note](../steady-tests.md#a-second-reading-of-both-changes) says what was run and what was read.
