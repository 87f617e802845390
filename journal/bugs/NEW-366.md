# NEW-366. A cluster and its copy that started together both confirmed writes

## How it showed

The reviewer of [NEW-302](NEW-302.md) found it by reading. The folder of a stopped cluster is copied, and both start at once on the same `--store`.
Each passes its checks before the other has put a segment. Both then confirm writes, and the catalog keeps only one history. That breaks promises 3, 9 and 196.
An original that could not reach the store during the inquiry did the same.

## Cause

Nothing made a cluster's writer the only one. An inquiry finds only a writer that runs already, and a check looks only at the last segment.

## Fix

A cluster's writer on a folder or a bucket needs a tenure, as a lone node on a bucket does (`catalog/shared.go`). To take one ends all others, and a writer looks for its own before each rise of the mark.
The nodes of one cluster take it from each other, so a node that has lost it only checks its registry again. That check stops the cluster that has fallen behind.

One case was left, by the code. A writer that is frozen in the last put of a snapshot may finish it after a copy has taken over. A rebuild would then mix the two histories,
until the copy's own next snapshot. That was [NEW-397](NEW-397.md).

## Test

    go test ./internal/catalog -run 'TestOfAClusterAndItsCopyOnlyOneConfirmsAnything|TestTheNodesOfOneClusterTakeTurnsAtTheTenure'

The first fails without the fix.

## Cost

On a folder or a bucket, each change of writer takes two puts, a listing, a deletion, a check and one of the generation's two million eras.
Each rise of the mark takes one more read, at the same time as the others. None of this was measured. Store servers and lone nodes are not affected.

## Review

Another helper read the four steps, and found no way for two clusters to both raise their marks. In the run that [NEW-365](NEW-365.md#review) describes, real nodes took the tenure from each other and lost nothing.
A test now shows that the case which is left can lose a confirmed change. It has been fixed as [NEW-397](NEW-397.md). Two real clusters were not started together, and no bucket was tried.
