# TOO-3. After a rebuild, an E2B sandbox ran on past its timeout

## How it showed

A model that tested the operator's tools found it. The sandbox was paused at its timeout, woke by itself half a minute later, and had no timeout any more.

## Cause

A rebuild turned the timer's deletion into a pause, and left the workspace to say that it was running.

## Fix

The rebuild marks the workspace too, so that it counts as paused at that timeout. The next timeout that its client sets kills it again.

## Test

    go test ./internal/registry -run TestAWorkspaceIsPausedAtATimeoutThatARestoreHasSpared

## Cost

A workspace has one more field, in format 7.
