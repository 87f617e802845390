# Refusing in time on a swamped machine

2027-01-05. Status: in use.

On two swamped cores up to three quarters of refusals came late, which breaks promise 5. The node's threads were waiting for the kernel to run them.
Torpor's servers now move themselves into a cgroup that weighs as much as 100 threads.
None was then late in the same runs, though 2,000 requests held at one node on two cores come close.

    journal/starvation/levels.sh bin/torpor

## The problem

Promise 5 says that a request is delivered or refused within 1 s after its wait ends. [Our work on the listener](door.md) made a wait count
from the right moment, and still left 4 to 19% of refusals late. To see why, we confined a cluster and its neighbours to two processors,
took every worker with a busy guest, and kept requests held for other actors with a wait of 1 s. The client ran on other processors. The
machine was shared, at a load of 10 to 130, and other programs were not kept off those two. Each figure is one run of 20 s.

A spinning guest has 8 busy processes. A writing guest rewrites 128 MiB without end, and is saved every 2 s. A plain neighbour is a busy
process in the cluster's own session, and a heavy one has a cgroup that weighs 32 threads. "Late" is more than 1 s after the wait, and
"worst" is counted from the end of the wait.

| nodes | guests | neighbours | requests held | late before | worst before | late now | worst now |
|---|---|---|---|---|---|---|---|
| 1 | 7 spinning | none | 20 | 0% | 0.02 s | 0% | 0.01 s |
| 1 | 7 writing | none | 20 | 0% | 0.17 s | 0% | 0.09 s |
| 1 | 2 spinning | 64 plain | 20 | 0% | 0.61 s | 0% | 0.02 s |
| 1 | 2 spinning | 6 heavy | 20 | 15% | 2.72 s | 0% | 0.02 s |
| 1 | 7 writing | 6 heavy | 20 | 44% | 36.87 s | 0% | 0.03 s |
| 4 | 11 spinning | 6 heavy | 20 | 74% | 14.12 s | 0% | 0.22 s |
| 4 | 11 writing | 16 plain | 500 | 31% | 3.67 s | 0% | 0.70 s |
| 1 | 7 writing | none | 2,000 | 0.1% | 1.21 s | 0% | 0.98 s |

**The run with 2,000 requests held has no margin.** Its other runs with the change had worst refusals of 0.37 s, 0.73 s and 1.44 s. In the
last of those 0.9% were late, but the client had no priority yet, so some of that may have been its own delay. The builds before and now
differ in other changes too.

## Where the time goes

| suspect | finding |
|---|---|
| **The kernel's scheduler** | This is the main cause. In one bad run the node ran for 0.2 s of 20, and its threads waited for a processor for 101 s between them. A refusal needs several turns on a processor, and each cost hundreds of milliseconds |
| Go's scheduler, behind compression and the collector | A small part. With the guests' saves filling the node's two processors, the worst refusal came 0.2 s after its wait |
| Thousands of actors that wait at one node | This part was [fixed later](bugs/NEW-145.md). With 4,000 requests held and idle guests, the node used 32 of its 40 processor-seconds. With writing guests, a trace showed its goroutines queueing for `Node.mu`, under which each arrival and refusal plans for every waiting actor again |
| A wait that outlasts the deadline | None found. `TestARefusalWaitsForNothing` has a silent registry, a silent node and a stuck wake on a fake clock. Each refusal comes within 450 ms of its wait |

## Options

| option | verdict |
|---|---|
| `nice` | Tried [before](door.md#the-wrong-guess-nice). It counts only within one session or one cgroup, and the neighbours are in others |
| A real-time class for the node | Not tried. The node also compresses, so it could take a whole machine, and most cgroup v2 kernels refuse it |
| A process of its own for the router | Not built. It would not have helped against the kernel's scheduler |
| Fewer goroutines for compression | Not done. Compression is bounded by the number of processors already, and costs a refusal little |
| **A cgroup for the servers, with a high weight** | Chosen: `cgroup.Prioritize`. It works alike on v1 and v2, with or without autogroup |

This is the worst refusal for three weights of that cgroup, counted in threads:

| load | weight 4 | weight 16 | weight 100 |
|---|---|---|---|
| One node, 8 writing guests, 6 heavy neighbours | 1.78 s | 0.50 s | 0.06 s |
| Four nodes, spinning guests, 6 heavy neighbours | 6.81 s | 0.60 s | 0.37 s |
| Four nodes, writing guests, 16 plain neighbours, 500 requests held | 1.02 s | 1.08 s | 0.58 s |

Under `torpor up` the registry and the store are in the same cgroup as the nodes. If the nodes alone had priority, a large save could starve
the registry, and cost every lease.

## The wrong guess: that guests would pay

We expected guests to crawl behind so heavy a node, and meant to choose the lowest weight that would do. But a guest's request also needs
the node, the registry and the store, and mostly waits for those. This is the median time of a call to one idle guest:

| what runs beside the idle guest | before | weight 16 | weight 100 |
|---|---|---|---|
| 7 writing guests | 0.89 s | 0.35 s | 0.40 s |
| 7 writing guests, and 2,000 requests held | 2.61 s | 1.43 s | 1.13 s |
| 2 spinning guests, and 4 plain neighbours | 0.02 s | 0.01 s | 0.01 s |

Guests that only compute do pay: the node took 22 of 30 processor-seconds to save the writers, where it had taken 13.

## What is left

- A weight counts only among siblings. A node in a systemd unit or a container competes with what is outside by that unit's weight.
- Neighbours that together weigh many times 100 threads, or that run in a real-time class, can still make a refusal late.
- A node can itself be saturated. With 4,000 requests held beside writing guests on two cores, and a trace running, the worst refusal came
  1.04 s after its wait. The next step is to plan once for a batch of arrivals, and not once for each.
- Guests have no priority. Against heavy neighbours a request is refused in time, but a guest takes seconds to answer, and a save can hold
  its requests for minutes.

## The test

`TestRefusalsAreInTimeOnASwampedProcessor` measures lateness in the processor time of the neighbour, and not by the wall clock. That time
can only be less than the wall time, so the test asks no more than the promise, and a machine that is busy with other tests slows the
neighbour and the node alike. With 200 requests it measured 0.01 to 0.03 s, and 1.7 s with the weight put back to 1. It now sends 400, and
measures 0.02 s. It also passed on cgroup v2, under systemd in the emulated machine, where the 200 requests measured 0.78 s. That machine is
so slow that 400 may not pass there.

The scenarios `kill`, `calm`, `wiped-disk` and `double-activation` passed with their clusters, guests and clients all on two processors, in
one run each.
