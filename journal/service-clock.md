# A clock for timeouts that delete

2027-01-05. Status: in use.

An E2B sandbox was deleted when one node's wall clock passed a time that another node's wall clock had set.
Now the deletion also waits for a service clock: a counter in the registry that two nodes must advance, and that stops in an outage.
It costs up to 12 small writes a second, and only while a sandbox exists.

    go test ./internal/service/timer
    go test ./test -run TestAnOutageDoesNotCountTowardsASandboxsTimeout

## The problem

In this entry a *sandbox* is an E2B sandbox, which is an actor that is deleted when its timeout passes. We found the problem by reading. A
node whose clock is an hour fast deletes every sandbox whose timer it looks after, and that has less than an hour left. A node whose clock
is an hour slow sets deadlines that have passed already. And after an outage longer than the timeout, every sandbox is deleted before its
client can extend it. The test of that last case showed a sandbox with a timeout of 12 s gone after the cluster had been up for 0.4 s in
all.

## The options

We weighed these options by reasoning, and built only the last.

| option | verdict |
|---|---|
| two nodes' wall clocks must agree | It does nothing for a slow clock at the node that set the deadline, or for an outage. |
| at the timeout, hide the sandbox, and delete it a day later | The client still loses its sandbox, and needs an operator to get it back. Every timeout keeps its storage for a day. |
| after a start, wait some minutes before any deletion | A wrong clock still deletes. A client with a timeout of an hour may extend it only every half hour. |
| an etcd lease for each sandbox | It rests on the leader's clock. Every election starts all of them afresh, and [a frozen leader revokes them all](registry-client.md). |
| **count the time served, in the registry** | Chosen. A deadline is a number on that counter. No wall clock has a part in it, and it stands still when nobody could extend a timeout. |

## How it counts

Up to three nodes each count steps of 250 ms on their monotonic clocks. A step counts for at most 1 s, so a suspended machine or a registry
with no quorum adds almost nothing. Each node writes its count, and the clock follows the lower of two different nodes' counts. So it runs
at the rate of the second fastest node. A node's count is kept within 2 s of the clock. Without that, a fast node would build up a lead, and
the clock would jump when that node was left alone.

The wall clock still decides when a timer is looked at. So the index of timers is unchanged, and in a healthy cluster a timeout is never
early at all. If the service clock is behind, the timer is put off by the difference.

## Under load

We ran three nodes with E2B's SDK, once, on a shared machine of 32 cores at a load of 60 to 90. Twenty sandboxes with a timeout of 5 s were
gone between 56 and 313 ms after it. Then 300 clients each kept a sandbox with a timeout of 15 s, and extended it every 2 s through the
routers in turn.

| frozen for 25 s | sandboxes lost |
|---|---|
| all three members of the registry | 0 |
| all three nodes | 0 |
| two of the three nodes | 148 |

In a second run with two nodes frozen, we traced seven of the lost sandboxes. Each client had sat in one call to a frozen router until the
thaw, though it had asked the SDK for a `requestTimeoutMs` of 3 s. The third node served all along, so that time counted. We did not stop
the clock for a missing node, since one that never came back would then keep every sandbox for ever. When the clients stopped, and a node
was killed, all the rest were gone within 15 s.

Reading that trace showed a bug of ours. A router read the clocks once, before its transaction. If it stalled in between, it could replace a
later timeout with one that had run out. It now reads them at each try.

## What is left

- With one live node there is only one machine's monotonic clock. Its wall clock still cannot delete anything early.
- A wrong wall clock can make a deletion late, by as much as it is wrong.
- After a rebuild of the registry, a timeout only pauses its sandbox, because an extension may have been lost. That sandbox stays until it
  is killed or given a new timeout.
- The clock cannot see that a client cannot reach any node that serves.
