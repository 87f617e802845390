# Giving up a silent node before its lease ends

2027-01-08. Status: in use.

The actors of a node that had stalled, was cut off or had lost its machine waited 5.1 to 5.5 s, and the target is 3 s.
A node now sends a pulse down each of its two [lifelines](lifelines.md) four times a second, and loses its lease once neither watcher nor the registry has heard it for 2.25 s.
A node that may only be starved still gets its whole lease. The price is that a sudden stall of 2.3 to 5 s can now cost a rollback.

    journal/lifelines/measure.py /tmp/silent silent
    STRICT_TESTS=1 go test ./test -run TestASleeperOutlivesItsNode

All the times here are for the default lease of 5 s, and grow with `--lease`.

## The rule

Safety rests on the seal and the fence, and the models let a lease end at any moment. So all that follows is only against needless rollbacks.

| a verdict needs | what that guards against |
|---|---|
| No pulse at either of two watchers. | One bad link, or one bad watcher. |
| No heartbeat meanwhile. The step that ends the lease is conditional on that. | Two watchers that are both cut off from the node. |
| Each watcher has read the heartbeat seven times in a row, 250 ms apart, and none of those turns took over 500 ms. | A watcher that is starved, frozen or cut off, and a registry that is slow or has an election. |
| Neither watcher has lately lost its own lease. | A stall of the whole cluster. |
| No pulse of the last 30 s came over 250 ms late, and the lifeline is 5 s old. | A starved node, which is late before it is silent. |
| The last pulse said that the node's machine had a load of at most two for each processor. | A node that has been lucky so far. Go stops all its threads for a collection, so one thread that waits for a lock in the kernel can silence it. |

The first accuser leaves its name in the registry. The second finds a name that is newer than the heartbeat, and ends the lease. So the watchers need not reach each other.

A stall of under 2 s never brings a verdict. With the [grace](lapsed-leases.md) of 250 ms, 2.25 s leaves half a second for the seal and a wake.
The 30 s and the load of two are judgements.

## The options

We built only the last.

| option | verdict |
|---|---|
| A lease of 2.25 s. | An election takes 1 s of that, and a starved node would lose its actors. |
| Routers accuse a node whose calls go unanswered. | It costs an idle cluster nothing. But one client has one router, so nobody would second it, and a router knows nothing of how the node has been. |
| Watchers ping, and the node answers. | A process that dies with a ping unread sends a reset and no FIN, so its death would look like a firewall. |
| Only a node whose kernel acknowledges nothing is given up. | That is never starvation. But it misses a stopped process. |
| A process beside the node reads its state in `/proc`. | It tells a stopped process from a starved one for sure. It is one more process and port, and is gone with the machine. |
| **Pulses, with the node's own record and load as the test for starvation.** | Chosen. |

## Results

One client asks for one actor from the moment of the fault, on three nodes. The machine was shared, at a load of 18 to 50 on 26 cores.

| fault | the next answer came after, s |
|---|---|
| `SIGSTOP` | 3.21, 2.57, 2.42, 2.42 |
| Cut off | 2.29, 2.34, 2.25, 2.06. These count from when the last link was cut. |
| `SIGSTOP` for 1.9 s | The same node answered, with no rollback. |

In [the run on 159 machines](full-count.md), at 720 requests a second, a lost machine's actors waited up to 2.7 s, where the rehearsal's had waited 5.5. The others' p99 was 326 ms.
Eight fault scenarios and the three starved ones also passed with the test of the load taken out. We have not run half an hour at peak to count wrong verdicts.

A fleet of 100 nodes at the lowest priority was starved by accident, by builds on the same machine. Eleven leases ran out in the ordinary way, and there was no early verdict.

A retrying client already left a silent router, after 4 s. Its first health check now comes after 0.5 s, so it leaves after 2.5 s. A call that takes 0.5 to 2 s now costs one such check.

## What it does not do

- It cannot tell a node that is starved all at once, on a calm machine, from one that has stalled.
- A cluster of two nodes has one watcher for each, and so waits for the lease. So does a node that falls silent together with a watcher. The watchers are the next two by name, so most of a rack does.
- A node that was late, or a watcher that was, is slow to be given up for 30 s.
