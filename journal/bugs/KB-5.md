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
| After a restart of all members, wait for every server of the catalog, or for `--without` | Weighed, and at first not built. It is a few lines in `checkAsIfPutBack`, and closes the case of one holder down even with old nodes. But each power cut with one dead machine then needs an operator, where the promise is that a cluster survives the loss of one process of each kind. And with the third holder old too, the loss is the same. |
| That wait, but only if a machine has rebooted | A counter in `/run` would prove that a disk has not gone back within one boot. It spares restarts of processes, and no real power cut. |
| Wait some seconds for the silent holder | It helps only if that machine boots late, and delays every start with a dead one. |

A model that tested the stores then showed the rest on the real programs. A node with a new folder started first, and its skip of the claims disarmed the other's memo. An actor answered 200 without five durable writes. So three things were added:

- **The wait.** A node that has checked the registry [writes down the members' processes](../../internal/registry/kv/vouched.go), and so does a rebuild. If none of those still answers, a check needs each of the catalog's servers, or `--without`.
- **The era in the memo.** The registry records each skip, with the numbers that it left out and a random ID. A memo's claim conflicts if it was skipped, or if its era had another ID.
- **A conflict stops the cluster.** The node writes it in the registry, where each node reads it within about a second.

A skip of random length was tried in place of the ID. It made the verdict on two forks of one history depend on chance, and `TestCheckRefusesAFirstSnapshotThatLacksADeletion` failed.
To ask for every server first hid the verdict that the others could already give, so the old listing still comes first.

What is left is F6 of the failure model: every holder is old, or `--without` is wrong. A node with a new folder then serves until one with a memo starts.

KB-6, which [NEW-51](NEW-51.md) left, is the same for a running node. Members that are put back with their memory answer as they would if that node had only been frozen, and then it must go on with two servers down. That case was not run.

## Test

    go test ./internal/catalog -run 'WithOneHolderDownAndTheOthersOld|Memo|OnceEveryMemberHasStopped'

The first used to forge a segment that no writer had logged. It now puts back a real registry and real segments, and shows the wait and the refusal.

## Cost

Up to four writes a second to one cached page on each node, with no sync. An operator who puts back the registry and the store on purpose must now force a rebuild, which tells clients of the loss.

After a power cut that leaves one of the catalog's servers dead, nothing is served until it is back, or an operator gives `--without`. Nodes that ran all along wait too.
The first check after a stop of all the members lists the catalog twice.
