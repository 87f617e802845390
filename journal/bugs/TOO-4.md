# TOO-4. A node that stalled across a retirement booted guests on the deleted build

## How it showed

A model that tested the operator's tools found it. A build was retired while the last node that booted on it had no lease. That node came back, and confirmed checkpoints whose build the store no longer had.

## Cause

Only a node's start looked whether its newest build was retired.

## Fix

Every lease is taken on the condition that it is not, and a node that is refused one stops. An import also looks again whether the store has its build, and does not trust what the node remembers. The script that showed the bug expects the node to come back, so the test takes its place.

## Test

    go test ./internal/registry -run TestANodeWhoseBuildWasRetiredTakesNoNewLease

## Cost

Such a node stays down until it is upgraded, or the retirement is undone.
