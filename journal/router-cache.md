# Routers remember where actors are held, and keep their connections

2027-01-08. Status: in use.

A router read an actor's record unless it had served that actor in the last 2 s, and above 64 nodes it hung up on a node after 0.8 s.
So among many routers nearly every request paid for a read of the registry and a TLS handshake. Routers now remember each actor's holder, share that through
eight directories, and keep up to 256 silent connections. The price is one or two more short trips before a wake from packs.

    go test ./internal/router -run 'HeldActor|Remembers|HasLeft' && go test ./internal/node/peer

## What is remembered

A **holding** is the part of a record that cannot change during an incarnation: the actor's uid and creation, the fence, the holder and the count of rollbacks.
A router learns one from each delivery, with no read. It tells the actor's **directory**, which is one of eight nodes, chosen by a hash.
A call tries the router's own holding, then the directory's, and only then the registry.

| how routers share | verdict (by reasoning, unless it has figures) |
|---|---|
| They do not: each keeps its own records for longer | It misses nearly always when clients are spread over 1,000 routers |
| Each watches all records | 600 wakes a second would be 1,200,000 events a second, for all routers together |
| Every node is the directory of some actors | At 1,000 nodes, each question would need its own handshake |
| **Eight nodes are** | Each router's eight connections stay open. At 1,000 nodes a directory has 1,000 connections, and about 200 calls a second |
| The holder revokes a holding when it releases the actor | It saves the stale try below. It adds a message to each release, and stale holdings must be safe anyway. Not built |

Nothing revokes a holding, and safety does not need that: an attempt names its fence, and a node turns back any other. What needed care was everything else.

- **No error comes from a holding.** One that would make the router refuse the request is passed over, and the registry is read. `GET` and all but calls always read it.
- **A silent node must not hold up the actors that have left it.** If a remembered holder has not queued the attempt after 400 ms, the router reads the record,
  and gives the attempt up only if the actor has moved. A directory gets 30 ms.
- **A holding whose node cannot be reached is forgotten.** Our first version kept it, and an old test found that every repeat of a request then ended `unconfirmed`.

**What it costs.** Most of `packed`'s requests are wakes from packs, for which every holding is stale. On five real machines, with round trips of over 2 ms,
the time before such a wake rose from 14 ms to 29. That run also had [placement by speed](placement-by-speed.md) and busier hosts, so it is an upper bound.
The router then tried its own holding and asked the directory in turn. It now does both at once, unless the actor is in use through this router.
That helped less than we expected: [on 16 machines](full-count.md#where-the-time-goes) such a wake still waited 27 ms. A held actor's wait fell from 15 ms to 4 or 5.
So a holding that is over 5 s old is now [tried beside a read](wake-reads.md).

Tokens need no read: each router refreshes its list of revocations every second. A client's `Torpor-Revision` costs one read when
a router first sees another router's start, or a revision beyond its own. A retrying client keeps to one router, so we left that.

## Connections

HTTP/2 pinged every connection once a second, idle or not, so that a silent node was given up within a lease. With 200 nodes that is 400 frames a second
for each node, to save four handshakes. That is why routers had hung up ([fleet](fleet.md)).

A connection is now watched only while a call depends on it. The router pings during a long call, and either end closes the connection once the kernel has
received nothing on it for a lease. An idle connection carries only TCP's keep-alives, and is kept for ten minutes.

Up to 256 nodes, a router thus keeps a connection to each. **At 1,000 nodes the handshakes remain:** a router sends 0.6 requests a second to nodes that are as good as random,
so no bound that fits in RAM would often hit. It keeps 32 there, for the directories and its busy actors. Clients that keep an actor to one router avoid most of the rest.
