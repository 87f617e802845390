# Refusing in time on a swamped machine

2027-01-05. Status: built.

On two swamped cores up to two thirds of refusals came late, which breaks promise 5. The node's threads were waiting for the kernel to run them.
Torpor's servers now move themselves into a cgroup that weighs as much as 100 threads.
Guests are no better off against heavy neighbours, but they answer sooner beside other guests.

    journal/starvation/levels.sh bin/torpor

## The problem

[The door](door.md) made a wait count from the right moment, and still left 4 to 19% of refusals late. To see why, we confined a cluster and its neighbours to two
processors, took every worker with a busy guest, and kept requests held for other actors with a wait of 1 s. The client ran on other processors.
The machine was shared, at a load of 10 to 130, and other programs were not kept off those two. Each figure is one run of 20 s.

| load | late before | worst before | late now | worst now |
|---|---|---|---|---|
| One node, spinning guests | 0% | 0.01 s | 0% | 0.01 s |
| One node, 64 plain neighbours | 0% | 0.58 s | 0% | 0.02 s |
| One node, 6 neighbours that weigh 32 each | 27% | 2.41 s | 0% | 0.02 s |
| The same, with 8 writing guests | 32% | 11.80 s | 0% | 0.05 s |

## Where the time goes

| suspect | finding |
|---|---|
| **The kernel's scheduler** | Guilty. In one bad run the node ran for 0.2 s of 20, and its threads waited for a processor for 101 s between them. A refusal takes several turns, and each cost hundreds of milliseconds |
| Go's scheduler, behind compression and the collector | A part, but within the promise. With 8 guests' saves filling the node's two processors, the worst refusal was 0.2 s late, and with 2,000 requests held too, 0.8 s |
| A wait that outlasts the deadline | None found. `TestARefusalWaitsForNothing` has a silent registry, a silent node and a stuck wake on a fake clock. Each refusal comes within 450 ms of its wait |

## Options

| option | verdict |
|---|---|
| `nice` | Tried [before](door.md#the-wrong-guess-nice). It counts only within one session or one cgroup, and the neighbours are in others |
| A real-time class for the node | Not tried. The node also compresses, so it could take a whole machine, and most cgroup v2 kernels refuse it |
| A process of its own for the router | Not built. It would cure only Go's part, which is not what broke the promise |
| Fewer goroutines for compression | Not done, for the same reason. It would slow every save |
| **A cgroup for the servers, with a high weight** | Chosen: `cgroup.Prioritize`. It works alike on v1 and v2, with or without autogroup |

The worst refusal, by the weight of that cgroup in threads:

| load | 4 | 16 | 100 |
|---|---|---|---|
| One node, 8 writing guests, 6 neighbours that weigh 32 each | 1.78 s | 0.50 s | 0.06 s |
| Four nodes, spinning guests, the same neighbours | 6.81 s | 0.60 s | 0.37 s |
| Four nodes, writing guests, 16 plain neighbours, 500 requests held | 1.02 s | 1.08 s | 0.58 s |

Under `torpor up` the registry and the store are in the same cgroup as the nodes. If the nodes alone had priority, a large save could starve the registry, and cost every lease.

## The wrong guess: that guests would pay

We expected guests to crawl behind so heavy a node, and meant to choose the lowest weight that would do. But a guest's request also needs the node, the registry
and the store, and mostly waits for those. This is the median time of a call to one idle guest:

| beside it | before | weight 16 | weight 100 |
|---|---|---|---|
| 7 writing guests | 0.89 s | 0.35 s | 0.40 s |
| 7 writing guests, and 2,000 requests held | 2.61 s | 1.43 s | 1.13 s |
| 2 spinning guests, and 4 plain neighbours | 0.02 s | 0.01 s | 0.01 s |

Guests that only compute do pay: the node took 22 of 30 processor-seconds to save the writers, where it had taken 13.

## What is left

- A weight counts only among siblings. A node in a systemd unit or a container competes with what is outside by that unit's weight.
- Neighbours that together weigh many times 100 threads, or that run in a real-time class, can still make a refusal late.
- Guests have no priority. Against heavy neighbours a request is refused in time, but one that was delivered may take minutes.

## The test

`TestRefusalsAreInTimeOnASwampedProcessor` measures lateness in the processor time of the neighbour, and not by the wall clock. That can only be less, so the test
asks no more than the promise, and a machine that is busy with other tests slows the neighbour and the node alike.
With 200 requests it measured 0.01 to 0.03 s, and 1.7 s with the weight put back to 1. It now sends 400.
