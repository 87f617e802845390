# OPR-1. The growth to several nodes took an old copy of the store

## How it showed

A model that tested the operator's tools found it. A single node's store was an old copy, which `torpor up` refused. `torpor up --nodes 3` served from it: a durable request was gone, no rollback was counted, and the registry that could have shown it was deleted.

## Cause

The growth read only the catalog, and never opened the node's registry. Each of the operator's commands had its own share of a node's checks.

## Fix

`cmd/torpor/open_cluster.go` has those checks once, for the growth, backups, retirements and changes of the secret. The growth starts the node's registry and checks the store against it, before it changes the layout.
If that registry is old or lost, nothing proves the store, so the rebuild counts a rollback as the single node's would have. The layout keeps that verdict, since the growth's own rebuild makes the registry look old.
A start that goes on with an interrupted growth checks the store again, and so the registry is deleted only once the layout says that the growth is over.

## Test

    go test ./test/backup -run 'TestAnOldCopyOfTheStoreIsNeitherBackedUpNorGrown|TestAGrowthWithoutTheRegistryCountsARollback'

## Cost

A growth loads the single node's registry once more.
