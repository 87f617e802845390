# DR-8. A new `backup create` went ahead on a cluster of an earlier format

## How it showed

A model that reviewed the design found it, and another showed it. The old nodes refused the saves and collected the packs under the copy, so the backup was listed as damaged.

## Cause

The commands refused only a later format. A node raises the format at its start, which a command must not do.

## Fix

`backup create`, `store retire` and `store claim` do a node's work beside the nodes, and now need the cluster to have their own format. `store check` and `secret change` write nothing that an earlier node would misread, and still take an earlier one.

## Test

    go test ./test/upgrade -run TestANewBackupRefusesAnOldCluster

## Cost

A backup before an upgrade needs the old program.
