# NEW-352. A copy of a running cluster's folder stopped the original

## How it showed

The second tester of the operator's tools found it. The folder of a running `torpor up` was copied, and the copy was started on another port, as someone does to try a backup.
The original's node was stopped, and stayed so. No data was lost.

## Cause

A start stops what the last run has left, and goes by the pids and arguments in `cluster.json`. In a copy, those are the original's.

## Fix

A start ignores an entry of `cluster.json` that names another folder. A process whose folder has been renamed is still found by its lock.

## Test

    go test ./test/scripts -run TestACopyOfARunningClusterDoesNotStopTheOriginal

## Cost

None.

## Review

Somebody who did not write the fix tried to break it, and could not. The folders of a running cluster of one node, and of one of two nodes, were copied while an actor ran.
One copy of each was started, and another was given to `torpor secret change`, which clears the last run in the same way.
The copies of the lone node worked, and a deletion in the one that was started stayed there. Those of the two nodes were refused, since their ports were in use.
After each step the original was ready, and its actor had all its notes and no rollback.

By reading, a copy cannot remove the original's cgroups, loop devices or bridge, since each is named after its folder.
But the fix covers only the clearing of the last run. A copy of a cluster of several nodes has the original's ports and secret.
So while the original runs, `torpor store retire` or `torpor registry rebuild` with the copy's `--dir` acts on the original.
And `torpor env` prints the original's address until the copy is started. Neither was tried then. Both have been fixed as [NEW-495](NEW-495.md).
