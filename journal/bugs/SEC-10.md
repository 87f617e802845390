# SEC-10. A rescue could use up the node's descriptors

## How it showed

With 24,000 nested folders at `/.torpor/agent`, a rescue opened 19,983 of 20,000 descriptors, and did not start the actor.

## Cause

The node removed what was in the guest agent's way with `os.RemoveAll`, which holds a descriptor for each level.

## Fix

A folder that is in the way is renamed, and never walked.

## Test

`go test ./test/hostile -run TestARescueCannotUseUpTheNodesDescriptors`

## Cost

The folder stays on the actor's disk until its owner removes it.

## Review

`ClearUnlinked` had the same flaw, for a sentry that is taken over. It now leaves a tree that it finds among the deleted files, and reads their names in batches. `TestATreeAmongTheUnlinkedFilesIsNotWalked` fails without that.
