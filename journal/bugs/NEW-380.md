# NEW-380. A rollback for writes that the registry had forgotten was not in the timeline

## How it showed

The reviewer of [NEW-312](NEW-312.md) found it by reading, and the test below shows it. It has not been shown on a running cluster.
A member that returns may find that the registry has gone on without some of its writes, and it then raises the rollback counts of their actors.
Their timelines showed no rollback, so the command line gave no warning with the next answer. That breaks promises 149 and 161.

## Cause

Every other step that ends in a crash's rollback also writes the timeline, and this one did not.

## Fix

The latest entry is marked as rolled back, and its end is `unknown` unless it was a crash or a reboot.
An actor whose every wake was forgotten has no entry to mark. Only its `Torpor-Rollbacks` shows that loss.

## Test

    go test ./internal/registry -run TestARollbackForForgottenWritesIsInTheTimeline

## Cost

None.

## Review

A second engineer read it and ran its test, but no cluster, and found no fault. The timeline marks a rollback in each case in which `CountRollback` counts one, but for the case above.
A marked entry is never merged, and the latest one is not dropped.
