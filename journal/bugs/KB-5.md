# KB-5. An old registry passes its check if the catalog's holders are old or silent

## How it showed

[NEW-119](NEW-119.md) left it. A model that worked on the store showed it on four store servers. One holder of the catalog's last segment was down, the others had lost it, and a node started on a registry from before it.

## Cause

Every process that answers has the disk that it had before that segment.

## Fix

The first verdict was that none is possible. Take a cluster that lost its power just before the segment, and comes back without that machine. It must serve, and all that it can reach is the same, byte for byte.

A second reading found that untrue. The argument had counted only members and store servers. Every node has a disk too, and had seen the mark pass that segment.
So a cluster's node now keeps [a memo](../../internal/catalog/memo.go) of the mark's claim, and does not start on a registry of the same lineage that has not made it. That also catches a store that is put back whole with the registry.

| option | verdict |
|---|---|
| **A memo in each node's folder** | Chosen. It waits only when there is proof of a loss. |
| Remember the mark's revision, and not its claim | Two members may rightly start without the third's last writes, so the revision can fall with no loss. A segment's claim cannot. |
| After a restart of all members, wait for every server of the catalog, or for `--without` | Weighed, and not built. It is a few lines in `checkAsIfPutBack`, and closes the case of one holder down even with old nodes. But each power cut with one dead machine then needs an operator, where the promise is that a cluster survives the loss of one process of each kind. And with the third holder old too, the loss is the same. |
| That wait, but only if a machine has rebooted | A counter in `/run` would prove that a disk has not gone back within one boot. It spares restarts of processes, and no real power cut. |
| Wait some seconds for the silent holder | It helps only if that machine boots late, and delays every start with a dead one. |

What is left is F6 of the failure model, and the README's limits name it: the node's own folder is old or new too, or the segment is of its last second. A memo stops only its own node.

KB-6, which [NEW-51](NEW-51.md) left, is the same for a running node. Members that are put back with their memory answer as they would if that node had only been frozen, and then it must go on with two servers down. That case was not run.

## Test

    go test ./internal/catalog -run 'WithOneHolderDownAndTheOthersOld|Memo'

The first used to forge a segment that no writer had logged. It now puts back a real registry and real segments, and shows both the refusal and what is left.

## Cost

Up to four writes a second to one cached page on each node, with no sync. An operator who puts back the registry and the store on purpose must now force a rebuild, which tells clients of the loss.
