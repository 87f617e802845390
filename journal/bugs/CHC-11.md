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

## Review

A second reader finds both scripts as strict as before. No check, limit or workload has changed, and the scene of an old registry that serves is now reached more surely.

- The order of the three stops does not matter. No member goes on until all are copied, so none can have witnessed more of another than that one's copy has.
- The registry is now away for the whole copy, so a slow disk could cost the nodes their leases. With 15 s of delay put into the copy, `collect` and the script of old state each passed once.
- The three tests that use it passed three times each on two cores beside four busy loops, which ended during the third round. The slowest took 90 s of its 300.
- The scripts' fixed sleeps remain. On a slow machine they can miss the scene and pass, as before. The wait of 10 s for the durable write is the likeliest cause of a failure by chance, and none was seen.
