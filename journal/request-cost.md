# What a request costs its node

2027-01-08. Status: in use.

With [the node's log](node-log.md), most of a small request's processor time is the node's and the sandbox's own.
The node now keeps its cgroup counters open, makes no plan while nobody waits, wakes an actor's goroutine less often, and handles a small request in fewer goroutines.
That takes about a seventh off the node's time for a request. The sandbox's share is unchanged.

    sudo bin/torpor bench requests --parts idle,one,wake,climb

## The profile

Four nodes served a counter in C, on a machine with a load of 85 to 170. Each column is one node's profile.

| share of the node's time | 16 actors, no log | 256 actors, no log | 16 actors at 1,000 a second, with the log |
|---|---|---|---|
| Reading cgroup files | 14% | 13% | 7% |
| Go's scheduler | 10% | 13% | 17% |
| Decoding gob | 6% | 7% | 6% |
| Plans | not seen | 1.4% | not seen |

Two thirds of a read of a cgroup file was its `open`. In the sandboxes, 35% of the samples were in the host's switches between threads.

A bare proxy would need about 20 system calls for such a request, or some 0.1 ms. The node takes tens of times that, and no one function has much of it:
a request passes a dozen goroutines, and on this virtual machine each one that wakes a thread costs about 45 µs.

## The changes

1. **Counters stay open.** A sandbox keeps three descriptors for its memory, its kills and its processor time. `memory.stat` is read again only when the sandbox's size has changed by 1 MiB, or after 10 s.
   An idle guest's processor time comes from its cgroup, and not from each of its processes.
2. **No plan while the table is settled.** A plan looks at every resident actor under `Node.mu`. It is skipped while nobody waits, nothing moves and RAM is not short.
3. **Fewer rounds of the actor's goroutine.** An exchange told it of nine changes. Unless something waits for the exchange, it now tells only of the end of the guest's work.
4. **Two goroutines fewer.** A small request is written, and an answer that came whole is read, in the exchange's own goroutine. The guests' share of the processors is also looked at once a second while they are idle.

## What each gains

Four nodes on 32 cores served 256 counters, each with one client that sent its next request at once, for 4 s. Only the answers' statuses were checked.
Each row adds one change to the row above, and each cell has three runs. The host took cores away in the first two, so the third is the one to trust.

| build | the nodes' ms of processor time for a request | the sandboxes' | requests a second |
|---|---|---|---|
| Before | 6.03, 5.78, 5.91 | 3.56, 3.20, 3.29 | 2,191, 2,456, 2,347 |
| 1. Counters stay open | 5.40, 5.49, 5.31 | 3.29, 3.56, 3.26 | 2,438, 2,041, 2,574 |
| 2. No plan while settled | 5.55, 5.45, 5.12 | 3.98, 3.63, 3.25 | 1,889, 2,147, 2,570 |
| 3. Fewer rounds | 5.73, 5.19, 4.92 | 4.28, 3.53, 3.20 | 1,772, 2,269, 2,661 |
| 4. Fewer goroutines | 5.32, 5.13, 4.81 | 3.96, 3.55, 3.13 | 1,957, 2,261, 2,730 |

The first change gains about 0.5 ms. Each of the others gains 0.1 to 0.2 ms in the third run, which is within the spread of the three. The rate shows no gain beyond that spread.
One request alone took 4.5 to 6.0 ms before and 4.2 to 5.7 after. A node had only 64 actors, so a plan was short in any case. We did not measure the idle cluster again.

The cluster still took about four cores while one actor served 200 requests a second, and 150 others were awake and idle. We have not profiled that.
Each idle guest has its memory looked at every 50 ms, and its actor makes a round every 200 ms.

## Not done

| option | why not |
|---|---|
| Reuse a running guest's size for 200 ms. | An open counter is nearly as cheap, and a guest that grows in quick requests is still seen at once. |
| Keep connections to the guest. | A guest is promised a new connection for each request, and the node tells a dying server by its hang-up. An id could also be spent on a connection that the guest had just closed. |
| Dial while the id is appended. | An id would be spent on a port that is closed. |
| A lock for each actor. | No profile of processor time showed `Node.mu`. We took no profile of its waits. |
| Turn off gVisor's spinning. | [sandbox](sandbox.md) tried that. It makes each system call nine times as slow. |
