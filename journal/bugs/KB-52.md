# KB-52. No request to a held actor was answered quickly while the leader was frozen

This bug is open. It is also KE-68.

## How it showed

The check of the promises broke a rule in two runs, with seeds 150201 and 160101.

## Cause

It is not known. [DR-2](DR-2.md) held up an actor whose commit met the freeze, but that cannot explain all of three freezes.
In the first run the median was 1.8 s with no freeze, so those actors were probably waiting for RAM or a worker, as in [KB-27](KB-27.md).

## Fix

DR-2 is fixed. We then froze the leader of three nodes three times, with one held actor and no other load. Over 100 requests were answered within 0.6 s of each freeze, and the slowest took 50 ms.

[The mends for outages](../outages-make-no-work.md) do not reach it. It needs a run with four parts at once that records what each slow request waited for.

## Test

    sudo HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail go test ./test/promises -run TestACrowdedClustersHeldActorsNeedNoLeader

It plays the check's round on eight cores. The bug did not show in its one run, at a load of about 100, nor twice in [the eleventh check](../promises-check.md#the-eleventh-check).
It stays open because it showed with four parts at once, and that has not been run since.

## Cost

None so far.
