# KB-29. A hung save of a grown actor stops its node's other waiting actors

## How it showed

The review of [KNO-4](KNO-4.md) suspected it. In a test of the scheduler, a bystander had no worker a minute after three others had grown, and got one once their saves had failed. It was not run on a cluster.

## Cause

While a node is far over its bound, no waiting actor goes on until the grown ones have been lowered, since it might grow too. They must be saved first.

## Fix

That wait is now a pause of 5 s, which doubles with each further actor that grows. An actor that has run since the first pause, and has not grown, is not paused again.
Meanwhile guests are measured every 10 ms in place of 200. Past the machine's own room the pause does not end, so [KNO-4](KNO-4.md) stays fixed. [The entry on grants](../grants.md) has the options.

## Test

    go test ./internal/policy/schedule -run 'TestAHungSaveOfAGrownActorHoldsUpNoOther|TestEachFurtherActorThatGrowsDoublesThePause'

## Cost

While saves hang, each actor that runs can pass its grant by 8 MiB and by what it takes between two measurements.
