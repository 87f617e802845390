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
