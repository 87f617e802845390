# KB-28. A caller whose save has failed keeps its parked callee out of RAM (open)

## How it showed

The review of [NEW-100](NEW-100.md) suspected it. In a test of the scheduler, no room was made for the callee in ten minutes. Room was made if the caller's save had not failed.
That the caller is not saved again meanwhile is known only from reading. It was not run on a cluster.

## Cause

A guest whose save has failed cannot leave RAM, and is not saved again until its response begins. That response waits for the callee.

## Fix

None was built. The caller would have to be saved again in the middle of its request, and so the rules for cuts would change. We judged that too risky to land without runs under faults.

## Test

    go test ./internal/policy/schedule -run TestACallerWhoseSaveHasFailedKeepsNoCalleeOut -v

## Cost

None.
