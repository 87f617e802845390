# Small requests, and the idle cluster

2027-01-08. Status: a record.

[The node's log](node-log.md) was to cut a small request's time to a fifth, serve five times as many, and hide the faults of the processes that all actors share.
It hides those faults, and a request takes well under a third of its time. The targets for time, for rate and for an idle cluster were missed.

    sudo bin/torpor bench requests --step 4s                            # this build
    sudo bin/torpor bench requests --step 4s --program OLD/bin/torpor   # another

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
