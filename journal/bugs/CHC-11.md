# CHC-11. Two scripts copied the members at different moments, and a rebuild blamed the wrong thing

## How it showed

`TestAnOldRegistryCollectsNoLivePack` failed in a whole run: `torpor registry rebuild` exited with 1. The test had taken 153 s, which is its usual time and the rebuild's wait of two minutes for a quorum.
The members' logs were not kept, so the cause below is inferred from that, and from a reproduction.

## Cause

The script stopped, copied and continued each member in turn. If the log moved between the copies, the third copy had witnessed higher counters than the first two had. Those two then rightly refuse to vote.
With 1.2 s between the copies, that happened at the first try. docs/recovery.md has a step for it, which the script lacked.
In that case the script also missed its scene, an old registry that serves.

## Fix

The test was wrong. It and `promises_old_registry_serves_old_state.py` now stop all three members, wait until every thread has stopped, and copy them together. Their checks, limits and later steps are unchanged.

The rebuild's error said only to start the members, which were running. It now gives the documented step too.

## Test

    go test ./test/scripts -run TestAnOldRegistry

## Cost

None to the product.
