# Small requests, and the idle cluster

2027-01-08. Status: a record.

[The node's log](node-log.md) was to cut a small request's time to a fifth, serve five times as many, and hide the faults of the processes that all actors share.
A request takes a quarter of its time, a wake from RAM just over a third, and the rate is one and a half times as high. An idle cluster costs half.
So those four targets were missed. Eight of nine faults are hidden, and the ninth was in two runs of three.

    sudo bin/torpor bench requests --step 2s --rate 300                            # this build
    sudo bin/torpor bench requests --step 2s --rate 300 --program OLD/bin/torpor   # another

## The figures

These are three runs of each commit in turn, with four nodes on a quiet virtual machine of 32 cores. All 167,509 answers were right, and nothing was rolled back.
The later commit has more than the log: held sleepers, the routers' holdings, and cheaper steps in the node.

| | 2e0e3233 | 31a7d376 | the medians' ratio | target |
|---|---|---|---|---|
| A request to a running actor: p50, ms | 16.5; 19.1; 21.5 | 4.1; 4.8; 4.6 | 0.24 | 0.20, missed |
| A wake from RAM: p50, ms | 25.7; 27.2; 29.8 | 8.3; 9.4; 9.4 | 0.35 | 0.33, just missed |
| Requests a second to 256 actors, at a p99 under 100 ms | 1,427; 1,200; 1,427 | 2,018; 2,201; 2,201 | 1.5 | 5, missed |
| Processors that the idle cluster keeps busy | 0.42; 0.50; 0.54 | 0.24; 0.29; 0.26 | 0.51 | 0.20, missed |

| the p99 at 300 requests a second, in ms | 2e0e3233 | 31a7d376 |
|---|---|---|
| No fault | 84; 65; 56 | 9.6; 11.4; 10.8 |
| The leader is slow | 1,190; 1,062; 1,138 | 9.6; 11.6; 12.5 |
| The leader is frozen | 1,408; 765; 897 | 11.5; 12.1; 10.6 |
| The leader is killed | 1,085; 1,063; 953 | 13.2; 14.3; **777** |
| The catalog's writer is slow | 246; 367; 255 | 10.5; 10.1; 11.0 |
| The catalog's writer is frozen | 492; 453; 503 | 9.2; 10.1; 9.5 |
| The catalog's writer is killed | 507; 431; 461 | 11.1; 12.1; 12.0 |
| A store server is slow | 316; 371; 372 | 12.7; 12.6; 12.6 |
| A store server is frozen | 415; 337; 346 | 10.6; 11.9; 10.4 |
| A store server is killed | 56; 72; 52 | 10.2; 10.4; 10.2 |

The target was twice the p99 with no fault. It was missed once, when the leader was killed, and in the first run a few requests took up to 841 ms then. **We did not find the cause.**
That kill comes about a second after another member's thaw. Our guess is that a node still had a log of two anchors, lost one, and needed the election to take a new log.

A phase lasts only 2 s, so each of these p99s rests on about six requests, and a step of the climb can fall between the actors' saves. Longer steps may well give a lower rate.

## Why the rate is not higher

With the log alone, the rate rose from 951-1,345 a second to 1,467-1,745, and one request fell from 18.6-19.8 ms to 5.3-5.6. The registry had been the wait, but only a part of the work.
This is where the work was then, at 1,000 requests a second to 64 actors, on a busy machine:

| process | processor time for a request | wake-ups of threads |
|---|---|---|
| The four nodes | 5.8 ms | 74 |
| The sandboxes | 3.1 ms | 78 |
| The store servers, with their keepers | 1.9 ms | 50 |
| The members, with their anchors | 1.3 ms | 30 |
| The benchmark | 0.4 ms | 7 |

Of a node's time, Go's scheduler had 21%, and the reading of cgroup files 6%. Five times the rate would need 6 ms in all, on 32 cores.
The busiest actor also gets one request in 26 and serves them in turn, so its queue grows once an append and a guest's answer take 10 ms together.

We guessed that fewer threads would wake each other less. They saved a tenth of the processor time, and raised no rate. Each row is one run of a later commit, with [this patch](small-requests/threads.patch).

| setting | one request, p50 | processors at 2,000 a second | the highest rate |
|---|---|---|---|
| The defaults | 5.3 ms | 22.9 | 2,000 |
| 4 threads in a node | 5.4 ms | 21.6 | 2,000 |
| 2 threads in a node | 5.6 ms | overloaded | 1,297 |
| 3 in a node, and 2 in each store server and member | 6.1 ms | 20.7 | 2,000 |
| A timer slack of 2 ms for Go's monitor thread | 5.1 ms | 21.9 | 2,000 |
| `GOGC=400` | 4.8 ms | 22.6 | 2,181 |

## Why an idle cluster is not cheaper

It has no hot spot. Its threads wake 11,000 times a second, at about 50 µs each on this virtual machine, and one timer or message wakes about 15. The members have two thirds of that.
We turned the periodic work off, one kind after another, on a busy machine. A difference of 0.03 is within the noise.

| what is off, beside all above it | processors | what became of it |
|---|---|---|
| Nothing. | 0.60 | |
| The quorum in the leader's scan of heartbeats. | 0.61 | It stays. |
| Each node's look at the catalog's writer, every 50 ms. | 0.55 | It stays. |
| Every second tick of raft. | 0.46 | It stays. With half as many timeouts to draw from, members that started together would split more votes. |
| The looks for timers, and for what needs the service clock. | 0.33 | **Changed.** They were 88 calls a second. A node now watches while nothing is due, and polls only while keys change ([`lull.go`](../internal/registry/lull.go)). |
| The members' counters, which expose an old disk. | 0.33 | They stay. |
| The node's reads of cgroups. | 0.28 | |

On a quiet machine, the commit with the log and that one change took 0.42-0.49 processors, against 0.51-0.56.
With all of these off, 0.28 is left: raft's own heartbeats, and seven writes a second for leases and the catalog's mark, each synced by three members.
So a fifth needs longer leases and slower elections. That would lengthen every failover, to save a third of a core on a cluster that has nothing to do.
