# What a request costs its node

2027-01-08. Status: in use.

With [the node's log](node-log.md), most of a small request's processor time is the node's and the sandbox's own.
The node now keeps its cgroup counters open, makes no plan while nobody waits, wakes an actor's goroutine less often, and handles a small request in fewer goroutines.
The sandbox's share is unchanged.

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

## Not done

| option | why not |
|---|---|
| Reuse a running guest's size for 200 ms. | An open counter is nearly as cheap, and a guest that grows in quick requests is still seen at once. |
| Keep connections to the guest. | A guest is promised a new connection for each request, and the node tells a dying server by its hang-up. An id could also be spent on a connection that the guest had just closed. |
| Dial while the id is appended. | An id would be spent on a port that is closed. |
| A lock for each actor. | No profile of processor time showed `Node.mu`. We took no profile of its waits. |
| Turn off gVisor's spinning. | [sandbox](sandbox.md) tried that. It makes each system call nine times as slow. |
