# NEW-246. An answer just after a fork can name an older checkpoint than the fork did

This is open. The answer understates what has been saved, and nothing is lost.

## How it showed

The reviewer of [NEW-118](NEW-118.md) found it once in 11,696 calls to a cluster of four nodes under faults. That fix has no part in it.
A fork through one router named checkpoint 21. A resume through another, sent 0.2 ms after that answer, named checkpoint 20.

## Cause

A checkpoint is complete once the catalog has its commit. The fork's router waits for that, but the actor's node does not.
The node goes on naming the previous checkpoint until it next reads the mark.

## Fix

None has been tried. The node could wait for the catalog before it answers a fork, as it does before a durable answer.
It must then keep the router waiting meanwhile, and a store that stalls must still give `unconfirmed`.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestNoAnswerAfterAForkNamesAnOlderCheckpoint

## Cost

None so far.
