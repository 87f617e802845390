# OPS-10. A cluster's node that was started without `--join` served an empty cluster

## How it showed

The node founded a registry and a store in its own folder, and said that it was ready. Under the cluster's token it denied that actors existed, and confirmed writes that the cluster never saw.

## Cause

Only the flag decided which kind of node it was.

## Fix

Before a node first serves, it makes the file `joined` or `alone` in its folder. A start in the other form is refused before it makes anything.

## Test

The script failed before the fix.

    go test ./test/scripts -run TestAClustersNodeDoesNotServeAlone

## Cost

A folder cannot change from one form to the other. A start makes one more sync.

## Review

A second engineer read the fix. A node whose disk is too full for the empty file is not protected, and logs that.
