# A node that cannot serve takes no wakes

2027-01-10. Status: in use.

A node that had lost only the store, or only the other nodes, kept its lease and its actors, and they had no answer until the cut ended.
It now finds that out by itself, and stands back while another node is seen to do better. An actor with unsaved work still waits.

    sudo make test-cuts

## The problem

[STS-2](bugs/STS-2.md) kept 21 to 29% of the sleeping actors of four nodes from any answer. The fault scenarios never met it, because they cut a process off from everything, and its lease then ends.
Reading showed a second kind: a node holds a resting actor for as long as it has the RAM, so a cut between it and one router hid that actor from that router for good.

## Options

Only the last was built.

| option | drawback |
|---|---|
| Decline whenever too few servers answer, and have the router insist once all have declined | In an outage each request would first ask every node. A resting actor, which needs no store, would be released just when no node can activate it. |
| Announce it in the node's key, as a drain is | In an outage 1,000 nodes would each write a key that 1,000 watch. |
| Give the lease up | That rolls back all unsaved work, for a cut that may end in a second. |
| Judge by the catalog's mark | An idle cluster puts nothing in the store, so the mark rises in an outage too. |
| **Ask up to three other nodes to try the same thing** | It costs a question each second. |

The node stands back only if it failed, a witness then succeeded, and it failed again. A swamped machine or a frozen store fails the witness too, and nothing changes.
If a slow node is taken for one that is cut off all the same, it loses only wakes. Nothing is rolled back, and its saves go on.

An idle node makes no calls from which it could learn of a cut, and the first wake would be lost to finding out. So it pings the same three servers each second, on kept connections.

A cut between two nodes is invisible to the holder, unless it tests every pair. So the router acts: after a quarter of the lease with no word from a holder, it has a third node pass on a drop, which ends a rest.
To relay the request itself would also serve actors that are awake. That was not built: it needs a second path for streams and for order.

## Figures

Four nodes, a lease of 5 s, on four busy cores. Two saved actors last ran on node-2: one was in no cache, and one was resting. Each got a durable request through node-1, 4 s into the cut.
Each row has the slowest answer of its three ways, which are out, in and both. Each way ran once.

| cut between | and | slowest answer, s |
|---|---|---|
| node-2 | all store servers, and their keepers | 0.7 |
| node-2 | the other machines' store servers | 0.2 |
| node-2 | one store server | 0.2 |
| node-2 | all members, and their anchors | 2.1 |
| node-2 | one member | 0.3 |
| node-2 | all other nodes | 1.2 |
| node-2 | all other nodes and all store servers | 1.9 |
| node-2 | node-3 | 0.2 |
| node-2 | node-1, whose router has the request | 4.3 |
| one member | all nodes | 0.3 |
| one member | the other members | 0.3 |
| one store server | all nodes | 0.2 |
| all store servers | all members | 0.2 |

The 4.3 s are the router's wait for its dead connection, since the actor was released after 1.3. The first three rows had a lease of a minute, by mistake.

## Wrong guesses

- **That a node without the registry should go on waking its resting actors,** since those need only its log. In `node-members/in` one took a durable request a second before the lease ended. The client got `interrupted`, where another node would have served it. It now wakes none.
- That a witness is proof enough against a swamped machine. In a fleet of 1,000 nodes that had run out of processors, verdicts changed 116 times with no fault. A node now gives no verdict from a look during which its own timers were late.
  They then changed 16 times under the same load, in one run, so it is rarer and not gone.
- That silent witnesses mean a cut between nodes. When the store has just frozen they are silent too, because they wait for it. They now get a second question that needs nothing.

## What is left

- An actor that is awake or unsaved stays, so a durable request that was delivered before the node noticed waits for the cut to end.
- A node that reaches three servers, but none of one actor's three, still holds that wake for up to 30 s. That needs at least six servers.
- A folder or a bucket is not tested, since only a write would tell.
- A node that has lost the store, and then loses touch with the registry for 3 s, cannot pass its check. It keeps its lease, and cannot release its resting actors.
