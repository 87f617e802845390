# EAS-5. A sleeper with no acknowledged work unsaved waits out a cut (open)

## How it showed

A model that read the changes to the tests found it. The mend of [CHC-14](CHC-14.md) steers round this case.

## Cause

A guest that has run on after a durable answer is saved again as it falls asleep. A node that is cut off from the store keeps the actor until that save ends.

## Fix

None yet. The node could give such an actor up.

## Test

    HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail make test TESTS='-run TestASleeperIsServedThroughACutThatStrikesItsLastSave ./test/knownissues'
