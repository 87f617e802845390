# The store, from six servers to a thousand

The store had only run on six servers. We read it for every cost that has the number of servers, S, in it, and then ran it
on [50 machines](machines.md). Figures for 1,000 servers are **worked out, not measured**, unless they say otherwise.

## A template on three servers

An owner's packs stayed together, and so did a template's. But every node reads a template, and each asked the same server first.

| option | |
|---|---|
| more copies of a template | Repair, trimming and the check all count to three. Not built. |
| nodes fetch from each other's caches | A second protocol, and a way to find who has what. Not built. |
| **an order for each pack** | Chosen. A template's packs have fence 0, which no incarnation has, and for those the group is hashed from the whole name. Repair reads the group from the key, so it did not change. |

Each machine also starts at its own choice of a template pack's three copies, since all want the interpreter's few packs at once.

**Real:** 15 machines of 4 cores each woke one actor at the same moment, which read a new file of 256 MiB in its template.
Old and new alternated on one cluster, and every checksum was right. Seconds:

| | median machine | slowest machine |
|---|---|---|
| together | 6.9, 7.5, 8.3 | 8.0, 9.1, 10.2 |
| spread | 3.8, 3.8, 4.0 | 4.4, 4.5, 4.9 |

We expected ten times, and got two: the three servers sent about 400 MB/s between them, so hedges must already have spread the reads, and
these links are faster than the 75 MB/s that we assumed. But that 400 does not grow with the cluster. We also expected `packed` to suffer,
with its template of 1.4 GiB. It reads little of that but Python.

It has a price. A template of 400 packs is lost if any of 400 trios of servers is lost at once, not just one trio. It can be built again, but
its clones cannot wake without it. At 48 servers, three lost together hit it one time in 44. They hit one of 5,000 actors one time in four.
Templates made before this change keep their fence, and stay where they are.

## Who asks whom

| | before | now | calls a second to each server, at 1,000 |
|---|---|---|---|
| survey: a status of 128 volumes | every node asks every server, every 5 s | only the nodes that review a volume, at most 128; and every 30 s in a large cluster, unless the server has gone silent | 200, now 4 |
| review: a volume's index | after each survey that shows a change | the same, so it slows with the survey | 26, now 4 |
| vacuum | used the survey | the node that tends a server asks it | 0.2 |
| a delete of a pack that does not exist | asked every server | asks the first six, and the rest only if those had some of the copies | see below |

Each actor that a crash abandons makes the collector try 32 names that mostly never existed. That was 32,000 calls for each actor. Worse,
the delete failed if any three servers anywhere were down, which at that size is most of the time. The scrubber finds what the shorter search misses.

Sorting 1,000 servers took 273 µs (measured, on a busy machine), and was done for each placement and for each key in a review. Picking the first three takes 8.

**Pings are not all-to-all,** as we had feared: a node pings only a server that owes it an answer.

**128 volumes are not the limit that they looked.** We thought of reviewing by server instead, as Swift does. But a server shares packs with
hundreds of others, and SeaweedFS cannot list part of an index, so that would be the square again. By volume, every index is read once.
It does cap repair at 128 nodes, which is 8 GiB/s of traffic.

## Two reads of everything, for nothing

**Real,** 47 machines: in the ten seconds after one was destroyed, each of the others sent 43 MB/s, up from 12, though repair waits 30 s.
A review began with a survey in which the server was up, failed to list it, and took all its packs for misplaced. It read both other
copies of each before it found that there was nothing to do yet. The slower survey had made an old race likely.
A review now trusts a server that has just gone silent, as it does one that was down in the survey. In the next such run, of 50 machines, they stayed at 10 MB/s.

## What is left

- Repair moves four times what was lost: it reads both good copies, writes one, and reads that back. With 47 machines it is over
  in about 30 s, and the p99 of wakes is worse meanwhile. We left it fast, because two copies are the greater harm.
- A read says "not found" only when every server has. With one of 1,000 always down it says "try again" instead, so retire dead servers.
- Every node pings a dead server four times a second until it is retired.
- A node's puts go to all servers in time, so in a large cluster most need a new connection and a status. That follows the load, not S.
- A reviewer holds one volume's keys from all servers: 110,000 for the target's 56 TB. At ten times that, volumes should be split between nodes by group.
