# When a request arrived

2027-01-04. Status: in use.

On a swamped machine, a request could overtake an earlier one, and a refusal could come late, because the router timed a request from when its goroutine first ran.
Now the listener asks the kernel when each request arrived, and holds a request back until earlier ones have their place.
Requests to a frozen node went out of order in 10 tries of 10, and now do in none. On a starved node, 46 to 70% of refusals were late, and now 4 to 19% are.

    go test ./internal/gateway/listener -run 'NotOvertaken|KeepsOrderAndTime'
    taskset -c 0,1 torpor verify double-activation --seed 500

The programs that made the two tables of times were not kept.

## The problem

On a swamped machine, [verify](verify.md) saw one request overtake another that was written to the same router 1.6 s earlier, and
twice saw a refusal come just past the one second of slack that promise 5 ("held, then refused") allows. We took them for two bugs. They were mostly one: a router
numbered a request, and began its wait, when its goroutine first ran. That can be seconds after the kernel had it.

**The order.** We stopped a node with SIGSTOP, sent it 6 requests 150 ms apart, and let it go on. They ran out of order in 10 tries of 10.
Now they do in none.

We cannot say who lost the order in the one report, because the test's client could have too. That client took the time of
writing from net/http, which reports it before the bytes leave its buffer. It now takes the time after the write. No limit of the checker changed.

**The deadline.** On a 2-core VM, with 2 spinning guests and 6 spinning neighbours in heavy cgroups, 20 clients asked
for actors that could get no worker, with a wait of 1 s. The table says how late the refusals were, in three alternating runs of 30 s each:

| when the wait begins | median | worst | over 1 s late |
|---|---|---|---|
| when the handler runs | 0.99 to 1.45 s | 3.5 to 5.5 s | 46 to 70% |
| at the kernel's time of arrival | 0.38 to 0.49 s | 2.4 to 3.2 s | 4 to 19% |
| at the kernel's time, with the node under `nice -5` | 0.35 to 0.36 s | 2.1 to 2.3 s | 8 to 15% |
| at the kernel's time, with the node under `nice -10` | 0.32 to 0.38 s | 2.4 to 3.3 s | 6 to 13% |

`taskset -c 30,31 torpor verify double-activation --seed 500`, which had failed twice, then passed 4 times of 4, on a machine at a load of 60 to 90.
That is less load than before, and one scenario on a 2-core VM [has been late since](steady-tests.md#what-still-fails).

In the table's runs the node gets about 1% of the machine. No design keeps a deadline without running, so promise 5 still needs some CPU time.
(The node now gets it: see [starvation](starvation.md).)

## Options

| option | verdict |
|---|---|
| Number requests as they are accepted | Not built. It misses connections that are kept open, and an idle one would hold up the rest |
| Sort each actor's queue by the kernel's times | Not built. The later request may be delivered before the earlier is seen |
| One thread that reads every connection | Not built. It means our own HTTP server |
| **Ask the kernel which connections have bytes that nobody has read yet** | Chosen, in `internal/gateway/listener`. `TCP_INFO` gives each connection's count of bytes, and the age of the last |
| Wait less than 450 ms past the deadline for a node's answer | Not done. It turns plain refusals into `unconfirmed` on just the machines that are slow |

A request waits in the listener only if a request that came 60 ms before it has no number yet. That holds for any actor, since the earlier request's actor is not yet
known. To find such requests, the listener *sweeps* its connections. That costs a system call for each idle connection, at most every 60 ms, and nothing more while the router keeps up.
A client that sends half a request, or a byte of urgent data, holds up nobody. Two cases had no order: a request with
`Expect: 100-continue`, which [now has](bugs/NEW-142.md), and one that was sent before the router had finished the last on its connection, which [now has if it was pipelined](bugs/NEW-143.md), but [not otherwise](bugs/NEW-230.md).

## What a review found

- **A client with no token could stop a router for 30 s.** net/http keeps a read open to notice a client that leaves, and we recognised that read by its size, one byte. But half a line of
  exactly 4,095 bytes leaves one byte of room in the server's buffer, so the read for the rest of the line looked the same. Now the buffer's address tells them apart.
- **A bulk creation held up every request** for as long as it waited for the registry. It is a POST, and so was taken for a pause.
- **Go listens with MPTCP where the kernel allows it,** and by the kernel's source such a socket refuses `SO_OOBINLINE`, so no node would have started.
  MPTCP is off on our machines, so we have not seen that happen. The listener now asks for plain TCP.
- **Idle connections are not free.** With 15,000, a lone request waited about 60 ms for a sweep, on a busy machine. Sweeps no longer overlap, and [now ask once for all of them](front-door.md#idle-connections).

## The wrong guess: nice

We expected a higher priority to help, and it did nothing. These kernels have autogroup on: in the root cgroup, all the threads of a
session count as one, whatever their nice. We had given a node's sandboxes the weight of one thread for each core, to match the node's threads.
So on 32 cores, each node's guests outweighed the nodes, the store, the registry and the client together by 32 to 1.
Where the kernel schedules by session, a node's guests now have a weight of 1.

| on an 8-core VM, three runs each, in turn | weight 8 | weight 1 |
|---|---|---|
| the latest refusal, with 32 spinning guest processes | 30 to 40 ms | 10 ms |
| `storm` on 4 nodes of 2 workers, 10 requests a second: p50 | 251, 202, 230 ms | 199, 200, 159 ms |
| `storm` on 4 nodes of 2 workers: p99 | 1,355, 1,138, 1,590 ms | 1,492, 1,022, 818 ms |

The storm's difference is within its noise. We have not measured the change on a quiet machine of 32 cores.
