# OPN-6. A lone router served in a cluster whose format it could not write

## How it showed

A model that tested the operator's tools started a new lone router beside nodes of format 9. One `PATCH` through it made a record that those called damaged, and their lists and backups failed.

## Cause

The router refused only a later format. A node also waits while the format is too early.

## Fix

The router waits, and says so, until a node has raised the format. It does that before its first write.

The wait is not in the connection itself. Registry members and store servers must run before any node can raise the format, and they write no actor's record.
The commands that do a node's work already refuse such a cluster.

## Test

    go test ./internal/daemon -run TestALoneRouterWaitsUntilItCanWriteTheClustersFormat

## Cost

In a new cluster, a lone router listens only once the first node has started.
