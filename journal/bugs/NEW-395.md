# NEW-395. New machines found a second cluster if every store server with data is down

## How it showed

This is what the fix of [NEW-301](NEW-301.md) leaves. Its author described it, and its reviewer added the test.
The registry has been emptied, every store server with data is down or cut off, and a node and three store servers start on empty folders.
The node answers 404 for real actors. The writes that it confirms are lost when the first cluster is brought back. That breaks promises 84, 188 and 189.
`TestASecondClusterDoesNotHarmTheFirst` plays it with real processes.

## Cause

Every process that runs has just what it would have in a first deployment, which founds a cluster with no further step.

## Fix

It is narrowed, and the rest is open.

### What was fixed

The node did not need an empty folder. One that had served waited 30 s for the servers of its own list, gave them up, replaced that list, and founded the second cluster.
Now the file `joined` in its folder holds a mark of the secret under which it has served. Such a node refuses a registry on which no node has started,
and keeps its list for the rebuild. A new secret still begins a new cluster in the same folder.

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
[registry.md](../../docs/registry.md#a-second-cluster) says how to get the first cluster back.

## Test

    go test ./internal/daemon -run TestANodeThatHasServedFoundsNoSecondCluster
    KNOWN_BUGS=fail go test ./internal/daemon -run TestNoClusterIsFoundedWhileTheServersWithDataAreDown

The first shows the part that was fixed.

## Cost

Whoever discards a cluster's members and store servers, and keeps both its secret and a node's folder, must now empty that folder too.

## Review

A second helper tried real processes. `torpor up` still starts with every write after it has lost all its members' folders, also just after a change of secret, and so does a lone node
that has lost its registry. With the store's folders gone too it refuses, as the cost says.

The proof is sound for the case that it states. Reading shows that a little more remains than that case:

- A node that has served still joins a second cluster that another node has founded, once it has waited 30 s for its own servers.
- A node's mark is that of the old secret until its first start under a new one.
- A running server that holds no data may have kept the first cluster's list. A node does not take that as a sign of the first cluster.

The README's row covers these three as well.
