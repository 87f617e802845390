# Telling a dead node from a silent one

2027-01-05. Status: in use.

A killed node's actors waited 5 s for its lease to run out, although its machine knew at once that the process was gone.
Now two other nodes each keep an idle connection to it, and end its lease when its kernel closes that connection and its port refuses another.
Its actor answers after 0.34 to 0.53 s, where it took 4.7 to 7.8 s. A node that is stalled or cut off, or whose machine has died, is [another matter](silent-nodes.md).

    journal/lifelines/measure.py /tmp/kills kills
    journal/lifelines/measure.py /tmp/alive alive

## The problem

The scenario `kill` has a bar of 6.5 s, which is the lease and 1.5 s. It once took 6.521 s, at a load of 420, and we saw 6.579 s again at a load of about 100.
Of that time, 4.2 to 5 s is the rest of the lease, and 0.25 s is the grace in which a node may [take a new one](lapsed-leases.md). That leaves little for a wake on a busy machine.

Safety rests on the fence, so a lease may end at any moment. But a wrong verdict rolls back the actors that somebody asks for, so the evidence must be good.

## The options

We built only the last.

| option | verdict |
|---|---|
| A shorter lease | A busy node would lose its actors. The lease has to cover the longest stall. |
| A router ends the lease when the node's port refuses it | A firewall's `reject` gives the same error, so a node that is only cut off would be taken for dead. |
| A member of the registry ends the lease when the node's connection closes | A node closes such connections itself when they fall silent, and the member may die with the node. |
| A small process beside each node ends the lease when its parent is gone | The evidence is perfect. But it is one more process and one more client of the registry, and whatever kills the node's cgroup kills it too. |
| A new process of the same node displaces the old one | Torpor already does that. It helps only once the node has been started again. |
| **An idle connection from another node, which is closed in order, and then a refusal** | Chosen. |

When a process ends, its kernel closes each idle socket with a FIN. A stall or a partition brings silence, and a firewall brings silence, a reset or a refusal. None of them sends a FIN.
A proxy may send one when a connection has been idle for long, so the port must then refuse a new connection as well.

The connection is called a **lifeline**. It is a TLS connection to the node's usual port, with a protocol name of its own, and it carries one byte in its life.
Each node watches the next two by name, so a cluster of any size has two connections for each node.

Two simpler forms would have been wrong, as we saw on paper:

- **The connections that routers already have** carry pings. A socket that is closed with unread bytes sends a reset, as a firewall does.
- **A bare TCP connection with no handshake** is closed by the node itself after a lease's time. Behind a firewall that rejects only what comes in, that FIN and the next refusal would look just like a death.

## The results

One client asks for an actor of `python3 -m http.server` again and again, from the moment at which its node is killed. Both columns were measured at the same time, at a load of 67 to 95 on 32 cores.

| ten kills | before | with lifelines |
|---|---|---|
| quickest | 4.68 s | 0.34 s |
| median | 4.92 s | 0.38 s |
| slowest | 7.80 s | 0.53 s |

The scenario `kill` ran with the seeds 1 to 3, six clusters at once, at a load of 60 to 120.

| from the kill of a node alone | before | with lifelines |
|---|---|---|
| to the verdict | | 0.05, 0.12 and 0.12 s |
| to the first actor being given up | | 0.35, 0.42 and 0.42 s |
| to the first answer | 5.45, 5.57 and 5.86 s | 0.83, 1.42 and 1.61 s |
| to the last answer | 5.45, 5.57 and 6.58 s | 0.83, 1.93 and 3.11 s |

**So that scenario's figures miss the target of 1 s in two runs of three.** They include a wake on a busy machine. They can also include time in which nobody asked for the actor,
since the scenario demands waiting clients only from the moment at which the lease would have run out. The actor that answered after 3.11 s was given up only after 2.3 s, which a router does at the first request for it.
When the registry's leader was killed together with the node, the last answer came after 1.3 to 2.1 s, where it took 5.3 to 5.5 s. Ending the lease then waits for an election.

We looked for wrong verdicts with a node that was stopped for 40 s, and then cut off for 40 s each by `drop`, by `reject` and by `reject with tcp reset`. There was none, and no rollback.
All 28 scenarios of `test/faults` passed, in one run at a load of up to 280.

## What we got wrong

The [outside check](../test/verify/README.md)'s mode `harsh` then failed its rule K5 twice. It kills a node in the middle of a drain, starts it again 3 s later, and undrains it.
The node's lease used to outlast such a restart. Now it did not, and so the undrain was told that there is no such node, which no client retries.
We changed the router, and not the rule. For a lease's time after a node has gone, a drain or an undrain of it gets `not_delivered`, and a resume on it is held.

That run broke no other rule, in 21,974 calls. Its only verdicts of death were for the three nodes that it killed while others ran, and there were none for its five stalls and cuts of nodes.
With the router changed, one more run broke no rule in 22,696 calls. Its undrain got a 503, and then a 200.

## What a reviewer found

Someone who wrote none of this looked for a way to end a live node's lease, and found one small one. `EndLease` had no condition, and the registry's client may send a transaction twice.
After a wrong verdict, a late copy could end the same process's next lease too. It now ends only the lease that it has read, and `TestCopiesOfTransactionsDoNoHarm` covers it.
The second watcher can still end that next lease once, if its own wrong verdict comes late.

The rest is from reading only. A restarted node's lease has another key, since that holds the boot's random number. A lifeline needs a certificate of the cluster, so no guest or client can have one,
and a flood of the port brings timeouts and not refusals. At 1,000 nodes each node still has two lifelines out and two in, and a death costs at most two reads and two writes.

## What it does not do

- A machine that dies or loses its network sends no FIN, so it is given up only as [a silent node](silent-nodes.md). Lifelines now carry pulses for that.
- A death is missed if both watchers die too, or if a lifeline is being made again just then. The lease then runs out as before.
- A proxy between two nodes that itself dies looks like the death of the node behind it. That node takes a new lease, but may lose the actors that are asked for before it has.
- The grace of 0.25 s is kept for that case. It is now most of a failover.
