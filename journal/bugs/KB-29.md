# KB-29. A hung save of a grown actor stops its node's other waiting actors (open)

## How it showed

The review of [KNO-4](KNO-4.md) suspected it. In a test of the scheduler, a bystander had no worker a minute after three others had grown, and got one once their saves had failed. It was not run on a cluster.

## Cause

While a node is far over its bound, no waiting actor goes on until the grown ones have been lowered, since it might grow too. They must be saved first.

## Fix

None was built. A time limit on that rule would let the node pass its bound on any slow disk, which is how [NEW-100](NEW-100.md) came about, and in KNO-4 that killed a bystander.
A safe mend must let an actor run while it cannot grow. We judged that too risky to land without runs under load.

## Test

    go test ./internal/policy/schedule -run TestAHungSaveOfAGrownActorHoldsUpNoOther -v

## Cost

None.
