# NEW-395. New machines found a second cluster if every store server with data is down

## How it showed

This is what the fix of [NEW-301](NEW-301.md) leaves. Its author described it, and its reviewer added the test.
The registry has been emptied, every store server with data is down or cut off, and a node and three store servers start on empty folders.
The node answers 404 for real actors. The writes that it confirms are lost when the first cluster is brought back. That breaks promises 84, 188 and 189.
`TestASecondClusterDoesNotHarmTheFirst` plays it with real processes.

## Cause

Every process that runs has just what it would have in a first deployment, which founds a cluster with no further step.

## Fix

Founding is now a step of its own, `torpor cluster init`, and a node with `--join` never founds a cluster: see [founding](../founding.md).
The rest of this section tells of two earlier changes, which only narrowed the bug. Their guesses have been deleted.

### What was fixed

The node did not need an empty folder. One that had served waited 30 s for the servers of its own list, gave them up, replaced that list, and founded the second cluster.
Now a node whose folder has the file `joined` refuses a registry on which no node has started, and keeps its list for the rebuild.

The [review](#review) of that fix found three gaps. A second change closed them, and a fourth that it came upon:

| gap | what happens now |
|---|---|
| A node that had served joined a second cluster that another node had founded, after 30 s. | `joined` holds the name of the node's cluster. The node refuses a cluster of another name, and keeps its list. |
| `joined` held a mark of the secret, which was stale from a change of secret until the node's next start. | The secret plays no part. A node that has served refuses under any secret. |
| A server with no data had kept the first cluster's list, and a node ignored that. | A node founds nothing if any server has announced a list. A server now announces its list to any registry of another name, even one that lists all the same addresses. |
| A node that had served refused the empty registry, and a node on an empty folder then founded a cluster on it. | The first node leaves its name in the registry, and no node founds a cluster there. |

The mark of the secret could not be kept fresh. A change of secret runs on one machine while the nodes are stopped, and touches no node's folder.
So a node cannot tell that change from a new cluster under a new secret, and it must refuse both or neither.

### What the second change leaves

- **A node joins a cluster of another name if that cluster's registry has been rebuilt.** The first cluster comes back by a rebuild, and the second one's nodes must then return to it,
  as in `TestASecondClusterDoesNotHarmTheFirst`. Nothing in a node's folder says which of two clusters came first. So an operator who rebuilds the second cluster's registry has chosen that cluster.
- **A sign must reach the registry in time.** A server or a node that is heard only after the founder's 2 s counts as one that was down.
- **A node that has never served is taken for one with an empty folder,** even if it has saved a list of servers. A first start that was interrupted leaves just that, and must go on.
  The same goes for a node whose disk was always too full for `joined`. A member's list is no sign either, for the first of those reasons.

### Why no fix can close the rest while a cluster starts as deploy.md says

What remains is a node and three store servers that all have empty folders, beside empty members. Compare two histories.

1. An operator makes a secret, and deploys for the first time.
2. A cluster under that secret loses its members' disks. Its store servers are down, and new machines start with the same commands as in 1.

In both, each process that runs has an empty folder, the same secret and the same flags, and hears only from others like it. The clock does not help,
since a secret may be made at any time before its first use. So whatever the processes do in 1, they can do in 2. In 1 they must serve, or no cluster ever starts.
So in 2 they serve too, and answer 404 for an actor that exists.

A fix must therefore give 1 an input that 2 lacks. Each of these was weighed:

| input | why it does not close the bug |
|---|---|
| A longer wait for announcements | The servers may stay down for longer still. |
| A required command or flag for the first start | [deploy.md](../../docs/deploy.md) starts a cluster with no such step, so existing scripts would wait for ever. A script that sets up machines would give it to the replacements too, and 2 is then the same as 1 again. |
| A note in the secret's file, once it has been used | New machines get the copy that is kept off the cluster, which no node can change. |
| A time in the secret, after which it founds nothing | It refuses a first deployment with an older secret, and misses a cluster that is lost sooner. |

Of those, only the required step would help much. It would spare every operator who does not repeat it, and `torpor up` could take it by itself.
It has not been made, because it would break the documented way to deploy.

Nor is the second cluster stopped when the first one's servers return. The wrong answers have been given by then, and one stray server of a discarded cluster could stop a real one.
[registry.md](../../docs/recovery.md#a-second-cluster) says how to get the first cluster back.

## Test

    go test ./internal/daemon -run 'TestNoClusterIsFounded|TestANodeJoinsNoSecondCluster'
    go test ./cmd/torpor -run 'TestAJoinFileFoundsOnlyOneCluster|TestNoClusterIsFounded'
    go test ./test/scripts -run SecondCluster

## Cost

[Founding](../founding.md#costs) has the cost of the fix. The earlier changes cost the following.

Whoever discards a cluster must now empty the folders of all its nodes and store servers before they are used again. A new secret is no longer enough.
If one is forgotten, the new registry keeps its sign, so the members must be emptied again too. The error says so.

A node that is moved to another cluster, which has never been rebuilt, needs its file `joined` deleted. That includes a second cluster's node, if the first comes back from its members' own disks.
A `joined` from an earlier version names no cluster until the node has started once more.

## Review

A second helper tried real processes. `torpor up` still starts with every write after it has lost all its members' folders, also just after a change of secret, and so does a lone node
that has lost its registry. With the store's folders gone too it refuses, as the cost says.

The proof is sound for the case that it states. Reading showed that a little more remained than that case:

- A node that had served still joined a second cluster that another node had founded, once it had waited 30 s for its own servers.
- A node's mark was that of the old secret until its first start under a new one.
- A running server that holds no data may have kept the first cluster's list. A node did not take that as a sign of the first cluster.

The second change [closed these three](#what-was-fixed).

A third helper tried the second change on `torpor up` with three nodes, which start at once. It started after a first start was killed at each of four stages.
It kept its data in a copied folder, and with no members' folders: alone, with no nodes' folders, with one node and one store server wiped, and just after a change of secret.
With the members and the store wiped it refused. It still did once the nodes were wiped too, as the cost says, and started when all were empty.
Both scripts of a second cluster pass, but one could fail by chance: see [NEW-661](NEW-661.md). A deployment's interrupted first start was only read.
