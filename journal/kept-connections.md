# Keeping the connection to a guest

2027-01-10. Status: in use. Always for the guest agent, and for other guests with `--keep-connection`.

Each request to a running actor made a new TCP connection through two network stacks, which was a fifth of its time and a third of its processor time.
The node now keeps the connection of an answer that has ended, for one second. A request is still written only once.
Through another router, a small request takes 2.3 to 2.5 ms, against 3.4 to 3.6, with the node's log in RAM. The floor is 1.4 and the target 2.5.

    make test TESTS='-run "KeptConnection|IsKeptOnly" ./test'

The figures came from a script that is not kept: one client calls `internal/lab/bench/counter.py` in turn, on four nodes and three cores. `torpor bench requests` is the nearest command, and does not set the option.

## Figures

The three programs took turns. The cluster's files were on a tmpfs.

| program | p50 through another router, ms | p50 through its own, ms | processor ms, through another | of which the sandbox |
|---|---|---|---|---|
| Before, with gob between the nodes | 3.35, 3.61, 3.58 | 2.11, 2.28, 2.29 | 5.9, 6.3, 5.9 | 1.2 |
| Now, with a new connection | 2.80, 3.35, 3.36 | 2.19, 2.52, 2.66 | 5.0, 5.8, 5.8 | 1.1 to 1.3 |
| Now, with a kept one | **2.34, 2.31, 2.51** | **1.70, 1.67, 1.98** | **3.8, 3.7, 3.9** | 0.4 |

So the kept connection by itself saves 0.5 to 1.0 ms. The sandbox's threads wake 17 times for a request, and not 50.

On the machine's shared disk the synced append took 0.8 to 5 ms, and hid all of this. The p50s were 8.2 and 3.7 before, 5.5 now, and 6.8 with a kept connection.
A quiet disk adds at least 0.3 ms to the table's figures, so **the target is met only with the log in RAM.**

## The options

| option | verdict |
|---|---|
| A pool, as `net/http` has, which sends a request again if a kept connection turns out to be dead. | No. The guest may have read the request before it closed, and that is a second delivery. |
| Dial a spare connection after each answer. | It hides the wait and saves no processor time. A server of one thread would also block on the spare. Not built. |
| Dial while the id is appended to the log. | An earlier trial saved 0.5 ms, for every guest. But the id is then spent on a port that may be closed. Not built. |
| **Keep the latest request's connection, look at it before the id is spent, and never send twice.** | Chosen. |

## Why it is safe, and what it gives up

- The look is at our end's TCP state: open, nothing to read, and all acknowledged. It costs no call to the sandbox.
- If the connection's second runs out while the id is being spent, the request [makes a new one](bugs/NEW-1311.md).
- A guest that closes between the look and the write has hung up on a delivered request, which gets `interrupted`. One second is under every usual server's own limit, so that takes a restart of the server.
- A server that leaves a body unread takes it for the next request. The node cannot see that, since the bytes may be in the server's own buffer. That is why a template must ask. The guest agent is Go's server, which drains.
- Only the latest request's connection is kept. The next serial request is delivered once the last response has *begun*. If the earlier connection were kept after that, a server of one thread would wait on it for a second.
- It is closed before a freeze, so a wake does not begin with that work. A checkpoint of a running guest may hold it, and the restored guest then reads a clean end.
- The order of timers and holds goes by when a response's first byte crossed the link. That log has room for 64 segments, so it begins again at each reuse.

## What stands in the way

Of 2.3 ms, the hop between nodes takes 0.6, the guest 0.45, the append 0.35, and the check of the keepers and the client most of the rest. The store servers still wake 43 times for a request, and the nodes 65.
