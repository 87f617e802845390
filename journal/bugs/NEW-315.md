# NEW-315. `torpor ready` passes while a replaced store disk is still empty

## How it showed

The tester of the operator's tools found it. The disks of three store servers were replaced in turn, each after `torpor ready` had passed. Actors and templates were then gone for good.
With a wait for `torpor store check` too, nothing was lost. It breaks what deploy.md says of sparing one process of each kind.

## Cause

`stores` in `internal/daemon/health.go` calls any server that answers "serving", and knows nothing of repair.

## Fix

It is open, and no fix has been tried. A server that starts with an empty disk could be marked in the registry as filling, until every node's repair has been through its share once.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestReadyWaitsUntilAReplacedDiskIsFilled

## Cost

None so far.
