# The store, from six servers to a thousand

2027-01-04. Status: in use. Its figures for 1,000 servers are worked out, and not measured.

Several costs of the store grew with the number of servers, and each template was read from only three of them.
We spread a template's packs over all servers, and only the nodes that repair now ask every server for its status.
Reading a new template became twice as fast on 15 machines. At 1,000 servers, each would get 4 status calls a second in place of 200.

    go test ./internal/storage/store/repair -run 'FewNodesOfManySurvey|DiedSinceTheSurvey'
    go test ./internal/storage/store/replica -run '^$' -bench Order

No script in the repository sets up the runs on [many machines](machines.md). The commands check the rules, and time the choice of servers.

## The problem

The store had only run on six servers. We read its code for every cost that depends on the number of servers, S, and then ran it
on [50 machines](machines.md). Figures for 1,000 servers are **worked out, not measured**, unless they say otherwise.

## A template on three servers

All the packs of one owner stayed on the same three servers, and a template was an owner like any actor. But every node reads a template,
and each asked the same server first.

| option | verdict |
|---|---|
| more copies of a template | Repair, trimming and the check all assume three copies. Not built. |
| nodes fetch from each other's caches | A second protocol, and a way to find who has what. Not built. |
| **choose the servers for each pack separately** | Chosen. A template's packs have fence 0, which no incarnation has, and for those the group is hashed from the whole name. Repair reads the group from the key, so it did not change. |

Each machine also starts at its own choice of a template pack's three copies, since all want the interpreter's few packs at once.

**We measured this on real machines.** 15 machines of 4 cores each woke one actor at the same moment, which read a new file of 256 MiB in
its template. The old and the new code alternated on one cluster, and every checksum was right. Times are in seconds, for three runs:

| layout | median machine | slowest machine |
|---|---|---|
| the template's packs on three servers | 6.9, 7.5, 8.3 | 8.0, 9.1, 10.2 |
| the template's packs spread over all servers | 3.8, 3.8, 4.0 | 4.4, 4.5, 4.9 |

We expected it to be ten times as fast, and it was two times. The three servers sent about 400 MB/s between them, so hedges (second copies
of slow reads) must already have spread the reads, and these links are faster than the 75 MB/s that we assumed. But those 400 MB/s do not
grow with the cluster. We also expected `packed` to suffer, with its template of 1.4 GiB. It did not, because it reads little of that
template except Python.

Spreading has a price. A template of 400 packs is lost if any of 400 trios of servers is lost at once, not just one trio. It can be built
again, but its clones cannot wake without it. At 48 servers, the loss of three together hits the template one time in 44. It hits one of
5,000 actors one time in four. Templates made before this change kept their fence, and stayed where they were.

## Who asks whom

[Repair](repair.md) *surveys* the servers for the status of their volumes, and *reviews* a volume by comparing its index across servers.

| call | before | now | calls a second to each server, with 1,000 servers |
|---|---|---|---|
| survey: a status of 128 volumes | every node asks every server, every 5 s | only the nodes that review a volume, at most 128; and every 30 s in a large cluster, unless the server has gone silent | 200 before, and 4 now |
| review: a volume's index | after each survey that shows a change | still after each survey that shows a change, so it slows with the survey | 26 before, and 4 now |
| vacuum | used the survey | the node that vacuums a server asks it directly | 0.2 |
| a delete of a pack that does not exist | asked every server | asks the first six, and the rest only if those had some of the copies | see below |

Each actor that a crash abandons makes the collector try 32 names that mostly never existed. That was 32,000 calls for each actor. Worse,
the delete failed if any three servers anywhere were down, which at that size is most of the time. The scrubber finds what the shorter
search misses.

Sorting 1,000 servers took 273 µs (measured, on a busy machine), and was done for each placement and for each key in a review. Picking the
first three takes 8 µs.

**Pings are not all-to-all,** as we had feared: a node pings only a server that owes it an answer.

**128 volumes are not the limit that they looked.** We thought of reviewing by server instead, as Swift does. But a server shares packs with
hundreds of others, and SeaweedFS cannot list part of an index, so the cost would again grow with the square of S. By volume, every index is
read once. Reviewing by volume does cap repair at 128 nodes, which is 8 GiB/s of traffic.

## Two reads of everything, for nothing

We saw this on 47 real machines. In the ten seconds after one was destroyed, each of the others sent 43 MB/s, up from 12, though repair
waits 30 s. A review began with a survey in which the server was up, failed to list it, and took all its packs for misplaced. It read both
other copies of each before it found that there was nothing to do yet. The slower survey had made an old race likely. A review now trusts a
server that has just gone silent, as it does one that was down in the survey. In the next such run, of 50 machines, the machines stayed at
10 MB/s.

## What is left

- Repair moves four times what was lost: it reads both good copies, writes one, and reads that back. With 47 machines it is over
  in about 30 s, and the p99 of wakes is worse meanwhile. We left it fast, because having only two copies is the greater harm.
- A read says "not found" only when every server has said so. With one of 1,000 always down, it says "try again" instead, so retire dead
  servers.
- Every node pings a dead server four times a second until it is retired.
- A node's puts go to all servers in time, so in a large cluster most need a new connection and a status. That follows the load, not S.
- A reviewer holds one volume's keys from all servers: 110,000 for the 56 TB of the target size. At ten times that, volumes should be split
  between nodes by group.
