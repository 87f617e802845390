# When a request arrived

## The problem

On a swamped machine, [verify](verify.md) saw one request overtake another that was written to the same router 1.6 s earlier, and
twice saw a refusal come just past the second that promise 5 allows. We took them for two bugs. They were mostly one: a router
numbered a request, and began its wait, when its goroutine first ran. That can be seconds after the kernel had it.

**The order.** Stop a node with SIGSTOP, send it 6 requests 150 ms apart, and let it go on. They ran out of order in 10 tries of 10.
Now they do in none.

We cannot say whose thread lost the order in the one report, because the client could have too. It took the time of
writing from net/http, which reports it before the bytes leave its buffer. It now takes it after the write. No limit of the checker changed.

**The deadline.** On a 2-core VM, with 2 spinning guests and 6 spinning neighbours in heavy cgroups, 20 clients asked
for actors that could get no worker, with a wait of 1 s. Three runs of 30 s each, in turn:

| how late the refusal was | median | worst | over 1 s |
|---|---|---|---|
| counted from the handler | 0.99 to 1.45 s | 3.5 to 5.5 s | 46 to 70% |
| counted from the kernel's time | 0.38 to 0.49 s | 2.4 to 3.2 s | 4 to 19% |
| the same, under `nice -5` | 0.35 to 0.36 s | 2.1 to 2.3 s | 8 to 15% |
| the same, under `nice -10` | 0.32 to 0.38 s | 2.4 to 3.3 s | 6 to 13% |

`taskset -c 30,31 torpor verify double-activation --seed 500`, which had failed twice, then passed 4 times of 4, on a machine at a load of 60 to 90.
That is less load than before, and one scenario on a 2-core VM [has been late since](steady-tests.md#what-still-fails).

In the table's runs the node gets about 1% of the machine. No design keeps a deadline without running, so promise 5 still needs some CPU time.
(The node now gets it: see [starvation](starvation.md).)

## Options

| option | verdict |
|---|---|
| Number requests as they are accepted | Not built. It misses connections that are kept open, and an idle one would hold up the rest |
| Sort a lane by the kernel's times | Not built. The later request may be delivered before the earlier is seen |
| One thread that reads every connection | Not built. It means our own HTTP server |
| **Ask the kernel what nobody has looked at yet** | Chosen: `internal/door`. `TCP_INFO` gives each connection's count of bytes, and the age of the last |
| A shorter grace than 450 ms | Not done. It turns plain refusals into `unconfirmed` on just the machines that are slow |

A request waits at the door only if one that came 60 ms before it has no number yet, for any actor, since that one's actor is not
known. That costs a system call for each idle connection, at most every 60 ms, and nothing more while the router keeps up.
A client that sends half a request, or a byte of urgent data, holds up nobody. Two cases have no promise of order: a request that
was sent before the router had finished the last on its connection, and one with `Expect: 100-continue`.

## What a review found

- **A client with no token could stop a router for 30 s.** We knew net/http's watch for a leaving client by its size, one byte. But half a line of
  exactly 4,095 bytes leaves one byte of room in the server's buffer, so the wait for the rest looked the same. Now the buffer's address tells them apart.
- **A bulk creation held up every request** for as long as it waited for the registry. It is a POST, and so was taken for a pause.
- **Go listens with MPTCP where the kernel allows it,** and by the kernel's source such a socket refuses `SO_OOBINLINE`, so no node would have started.
  MPTCP is off on our machines, so we have not seen that happen. The door now asks for plain TCP.
- **Idle connections are not free.** With 15,000, a lone request waited about 60 ms for a sweep, on a busy machine. Sweeps no longer overlap, and [now ask once for all of them](front-door.md#idle-connections).

## The wrong guess: nice

We expected a higher priority to help, and it did nothing. These kernels have autogroup on: in the root cgroup, all the threads of a
session count as one, whatever their nice. We had given a node's sandboxes the weight of one thread for each core, to match the node's threads.
So on 32 cores, each node's guests outweighed the nodes, the store, the registry and the client together by 32 to 1.
Where the kernel schedules by session, they now weigh 1.

| on an 8-core VM, three runs each, in turn | weight 8 | weight 1 |
|---|---|---|
| the latest refusal, with 32 spinning guest processes | 30 to 40 ms | 10 ms |
| `storm` on 4 nodes of 2 workers, 10 requests a second: p50 | 251, 202, 230 ms | 199, 200, 159 ms |
| p99 | 1,355, 1,138, 1,590 ms | 1,492, 1,022, 818 ms |

The storm's difference is within its noise. We have not measured the change on a quiet machine of 32 cores.
