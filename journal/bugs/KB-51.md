# KB-51. The actors of a node that was lost with copies of its log waited over 20 s

This bug is open. It is also KD-26, KE-19 and KE-67.

## How it showed

The check of the promises saw it with seeds 140201 and 160101.

## Cause

In the first run, the other nodes lacked workers or RAM, as in [KB-27](KB-27.md). The second fits a seal that waited 30 s for one copy, which is [DR-12](DR-12.md), but that is not proved.

## Fix

DR-12 is fixed. We then killed one of three idle nodes, and froze a keeper and an anchor. Its actor answered after 1.4 s, in one run.

[The mends for outages](../outages-make-no-work.md) do not reach it. It needs a scheduler that bounds the wait for RAM, and then a run with four parts at once.

## Test

    sudo HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail go test ./test/promises -run TestACrowdedClusterServesALostMachinesActorsInTime

It plays three of the check's rounds on eight cores. The bug did not show in its one run, at a load of about 150, nor in the five cases of [the eleventh check](../promises-check.md#the-eleventh-check).
It stays open because it showed with four parts at once, and that has not been run since.

## Cost

None so far.
