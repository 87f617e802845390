# FST-3. A node that took its lease during `build retire` booted guests on that build

## How it showed

[TOO-4](TOO-4.md) left it, and a model that worked on the store showed it in a Go test. A retirement and a node's lease on that build both succeeded. The collector could then delete a build that new checkpoints needed.

## Cause

The API looked for such nodes in its router's list, which lags, and wrote the retirement afterwards.

## Fix

The registry reads the nodes itself, and writes the retirement on the condition that no node has taken a lease since. The API's own look is gone.

The test of TOO-4 retired the build of a node that had a lease. It now writes that key directly, and keeps its steps and its assertion.

## Test

    go test ./internal/registry -run 'TestOfARetirementAndALease|TestABuildIsNotRetiredOnce'

## Cost

One more read of the registry in a retirement.

## Review

A model read the fix, and did not run it. `TestANodeWhoseBuildWasRetiredTakesNoNewLease` is as strict. It tests the lease's side, with the same key and the same assertion,
and the call that it made is now rightly refused.
