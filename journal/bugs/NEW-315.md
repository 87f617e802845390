# NEW-315. `torpor ready` passes while a replaced store disk is still empty

## How it showed

The tester of the operator's tools found it. The disks of three store servers were replaced in turn, each after `torpor ready` had passed. Actors and templates were then gone for good.
With a wait for `torpor store check` too, nothing was lost. It breaks what deploy.md says of sparing one process of each kind.

## Cause

`stores` in `internal/daemon/health.go` calls any server that answers "serving", and knows nothing of repair.

## Fix

A listed server that starts with an empty disk marks itself in the registry as filling, before it serves. `/v1/members` shows the mark as a problem.
One node then lists the store for packs with fewer than three copies, and takes the mark off once repair has copied those (`repair/filling.go`).
It does not wait for a pack that has no good copy. Each start draws its own mark, so a second loss of the disk is not cleared with the first.

A rebuild marks a known server that has enrolled in the emptied registry. `torpor store retire` treats a filling server as one that is down,
since the mark would go with it. A server of a new cluster, a server that is added, and one that restarts on its disk get no mark.

## Test

    go test ./test/scripts -run TestReadyWaitsUntilAReplacedDiskIsFilled
    go test ./internal/storage/store/repair -run 'TestAServerIsFilled|TestAFillingServer'
    go test ./internal/registry -run Filling

## Cost

After a disk is replaced, `torpor ready` waits for repair, which takes up to 10 s to begin. `/v1/members` reads the registry once more.
A server whose folder has lost only its volumes now needs the registry to start. A server's entry in the registry has one more field.

## Review

A server that is put back on an older copy of its disk gets no mark, since it starts without the registry. Three of those in turn
lost packs, which is [NEW-360](NEW-360.md). An empty server with a lost one's address and a new name got no mark either, which is [NEW-390](NEW-390.md).

A second engineer tried to make `torpor ready` fail for good on a real cluster, and could not. One disk was emptied twice around a deletion and a node's restart,
a filling server was retired, and two of three disks were emptied at once. Each time it passed, and `torpor store check` passed too.
From reading, a mark stays on a server that the nodes ignore because another has its address, until that other one is retired.
