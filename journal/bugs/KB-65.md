# KB-65. The last node could be drained beside a drained one of another protocol

## How it showed

[NEW-545](NEW-545.md) left it. A test of the router showed it: the registry had yet to hear of the other node's drain, and this one succeeded. It was not run on a cluster.

## Cause

Such a node cannot be asked, so the router took the registry's word, which could be from before both drains.

## Fix

That word now counts only once it shows this drain. So of two drains, the one that the registry hears of second sees both.
That holds only if both routers have this fix. An older release may still confirm its drain before the registry has heard of it.

## Test

    go test ./internal/router -run TestTheLastNodeIsNotDrainedBesideADrainedOneOfAnotherVersion

## Cost

If only nodes of another protocol serve, a drain usually takes half a second longer. It is refused after 10 s if the registry is away.

## Review

A model that did not write the fix read it and repeated its test, and found no fault. It did not try it on a cluster.
