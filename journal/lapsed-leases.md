# What a lapsed lease means

2027-01-04. Status: in use.

Every node's lease can vanish at once while all nodes are healthy, and that must not roll back the whole cluster.
So the end of a lease ends nothing by itself. The node takes a new lease, and keeps every actor that no other node has taken.
The cost is 250 ms more in every real failover.

    torpor verify all-leases

## The problem

In [our early experiments](early-experiments.md) with etcd, the stock keepalive lost up to 1,000 of 1,000 leases behind a
frozen leader, and a former leader that was thawed once had stale revocations committed. Our own keepalive cures the
first fault, but the second shows that every lease can vanish at once with every node healthy. If the end of
a lease ends its incarnations, that rolls back every actor with unsaved work in the cluster.

## The options

1. **A lease's end is final.** The node kills its guests and joins again as a new holder. This is simple, and loses up to ten seconds of everyone's work.
2. **Adopt each actor** under the new lease, with one transaction each. Nothing is lost, but the registry gets a
   burst of writes just as it recovers, racing with routers that are abandoning the same actors.
3. **The holder is the process, not the lease.** The node puts the same key back under a new lease. One write revives all its actors.

We built only the third. It is safe because nothing is ever concluded from a missing lease alone. Whoever
wants to act on it must first commit `abandon`, which moves the fence, and every step of the old holder is
conditional on the fence. The lease only says when other nodes may try that.

To give a healthy node time to return, a router waits 250 ms after it sees that node's lease go. It waits [a whole lease](bugs/NEW-631.md) if its own lease went too.

## The cost

Those 250 ms are added to every real failover, out of the 1.5 s allowed on top of the lease time.
Routers do not wait for a node that has been restarted, because its new process displaces the old one at once.

A node that stalls for longer than its lease, while nobody asks for its actors, loses nothing.
