# CI-4. The router rig's fence raced the node

## How it showed

A model that studied the suite's failures by chance found it. `TestAnAnswerIsDurableAfterASyncAndACall` failed once in 83 runs, with "the incarnation has been fenced".

## Cause

The rig was wrong. It read the record and wrote conditionally, while the node still ran. A step of the node's in between refused that write.

## Fix

The rig reads again while the same incarnation holds the actor.

## Test

    go test ./internal/router -run TestAnAnswerIsDurableAfterASyncAndACall -count 100

Without the mend it fails only by chance.

## Cost

None.
