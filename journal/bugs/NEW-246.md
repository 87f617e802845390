# NEW-246. An answer just after a fork can name an older checkpoint than the fork did

The answer understated what had been saved, and nothing was lost.

## How it showed

The reviewer of [NEW-118](NEW-118.md) found it once in 11,696 calls to a cluster of four nodes under faults. That fix has no part in it.
A fork through one router named checkpoint 21. A resume through another, sent 0.2 ms after that answer, named checkpoint 20.

## Cause

A checkpoint is complete once the catalog has its commit. The fork's router waits for that, but the actor's node does not.
The node goes on naming the previous checkpoint until it next reads the mark. A delivery reads it, so only a resume was wrong: it makes no step, and its answer was written before its confirmation.
A `GET` of the actor could name the newer checkpoint in the same way, so the fork is not the place for the fix.

## Fix

A resume whose node has not seen the catalog reach the latest commit gives it a moment to do so, as a `GET` does (`refreshMark` in `internal/node/recorded.go`).
If that runs out, the node reads the mark from the registry before it writes the answer. So the answer does not depend on how quick the registry is.

## Test

    go test ./internal/router -run 'TestNoAnswerAfterAForkNamesAnOlderCheckpoint|TestAResumeNamesNoOlderCheckpoint'

## Cost

A resume that comes just after a commit waits for the catalog. While the catalog is stalled, it takes 100 ms and one read of the registry longer.

## Review

A second engineer found no fault. On a real cluster of two nodes, 73 forks through one router were each followed by a resume through the other, and none named an older checkpoint.
That is too few to have shown the old bug, so the evidence is the two tests and a reading. A read of the mark that runs out of time gives `not_delivered`, and never an old number.
