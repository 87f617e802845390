# NEW-720. A killed node that gets a new disk never finds its old cgroups

## How it showed

After a check of the promises had stopped, one node's empty cgroups were still there. They hold no process, but each costs kernel memory until the machine restarts.

## Cause

A pool's cgroup was named after its folder's inode, and recorded in a file in that folder. A new disk has neither.

## Fix

The name now also ends in a hash of the folder's path. A node that starts, and `torpor up` as it stops, remove each group with that ending that has no process.

To name the group by its path alone would be simpler. But a node may still run in a folder that has been moved or hidden, and the next node at that path would kill its sandboxes.

## Test

    go test ./internal/sandbox/gvisor -run TestCleanFindsTheCgroupsOfAFolderThatWasReplaced

## Cost

A start lists one folder of cgroups. Groups that were abandoned before this fix stay, and so do those under another parent than the new node's.
