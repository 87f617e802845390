# The catalog has five named servers

2027-01-08. Status: in use.

Three dead store servers could stop every answer, every start of a node and every change of writer, though they held none of the catalog.
Now a named set of five keeps the store's objects, a put waits for the quickest three, and the writer replaces those that fail.
The set's name is in the store, and not in the registry. Each put costs one more round trip, and five copies in place of three.

    go test ./internal/catalog -run OutlivesItsServers -v -servers 100 -rounds 6
    go test ./test/model -run WhileTheSetMoves

## The problem

A put could use any three of the first eight servers in an order, and that order changed as servers joined. So a listing asked every server, and could do without only two of the first 32.
With a rack of 40 down among 1,000 servers, that works out at no start and no takeover 13% of the time, and with a zone down always. One slow holder made every put slow.

## The options

We built only the last. The others lost by reasoning.

1. **The registry names the set.** An old registry names a set that the catalog has left, and a rebuild has no registry at all.
2. **[Terms](catalog-model.md), in which the servers refuse a stale writer.** That is the better end, since it deletes seven mechanisms. It replaces the whole catalog, and its search with five servers has not ended.
3. **The store names the set, and the registry decides each move.** A registry that is put back could decide one move twice, and the servers take a second put of a name.
4. **The store names the set, and moves need no agreement.** Sets are ordered by their ids. Whoever knows of a move uses both sets, and of two moves at least one finds the other.
   [`sets.go`](../internal/storage/store/replica/sets.go) has the steps. It all lies below the catalog, which still sees a store that lists whatever was put. So it adds no rule about writers, and covers the data key and the builds too.

## Details that mattered

- **The old placement is set zero.** So the first move is the migration, and clusters of three or four servers work as they did. They do not get the quickest three of four.
- **A move copies almost nothing.** Puts go to all five, so the three that stay already have nearly every object. Repair fills the new servers afterwards. That is why 5 s of failure is enough to replace one.
- **A put looks for a flag, and not for the next set.** That set's name cannot be known without a listing, and the flag's can.
- **A look waits for four of the five, or for three and 25 ms.** Four include two holders, so one old disk hides nothing, and one slow server costs nothing.
- **A look no longer cancels its last calls.** Each such cancellation closed a connection, so the next segment paid for a handshake.
- **A dead server stays in the set if no other can take its place.** With one zone of three down, a third server in another zone could have taken a put alone.

## Zones

Within a pack's order the zones take turns, and no put counts a third copy in one zone. A machine with no zone is a zone by itself.
We first thought of all such machines as one zone. The first server to be given a zone would then have got a copy of everything.

The first node to start does without one zone, as it did without one machine. That is weaker against old disks: an old registry passes if two holders of the catalog's end are in the absent zone,
the third has an old disk, and the other two servers never got that put.

## With 100 servers

This is one run of the first command above, on 3f659845 and a quiet machine of 32 cores. It has 100 real store servers in three zones, a registry and the catalog's writers, but no sandboxes.
Each round strikes servers at random, starts a new node, and kills the writer. It then puts and deletes a pack.

| servers struck | a node had started after, s | the set was whole, under a new writer, after, s |
|---|---|---|
| Two of the set and four others, frozen, in two rounds | 7.4 and 7.7 | 16.8 and 17.0 |
| Two of the set and four others, killed | 5.6 | 8.7 |
| A zone of 33 or 34, killed, in two rounds | 4.1 and 4.1 | 13.9 and 14.0 |
| A zone of 34, frozen | 3.7 | 13.5 |

All 2,320 creations meanwhile were confirmed, and were in the catalog at the end. They took 11 ms at the median and 65 at the p99.
The longest took 3.2 s, which is a takeover that no node's own caller hurries. A new writer begins its 5 s of patience with a failed server afresh.

## The model

[`catalog_sets.pml`](../test/model/catalog_sets.pml) has two moves at once, a put, repair's removal of spare copies, and a listing that starts from any set. The suite searches all its 169,433 states, and catches each of nine planted bugs.
It takes a set for one place, and so leaves old disks to `catalog_copies.pml`, which has four servers. Our first version made each write a step of its own, and had not ended after 151 million states.
Shrinking it showed that a listing must read the older set first, which the code did only by chance.

## What it does not do

- A set that loses three servers within about 6 s waits for one of them. If 5% of machines fail at one instant, that is about one time in 900.
- A process whose list has fewer than five servers looks for no set before a put. If the cluster has grown meanwhile, a start or a rebuild finds its object, as before, and repair moves it.
- "Not found" for a pack still needed every server's word, until [dead servers were relieved](dead-servers.md).
- The names are not signed, since they lead to the data key. Whoever can write to a server's disk can stop the catalog with one, as with a closure.

## The test on a starved machine

This package once failed at a load of 250, and its output was lost. So we starved `TestTheCatalogOutlivesItsServers`, with the race detector, on cores that other work shared.

| copies at once | cores | runs | failed | the longest creation of each run, s |
|---|---|---|---|---|
| 1 | 1 | 1 | 0 | 3.6 |
| 6 | 2 | 18 | 0 | 7 to 13 |
| 6 | 1 | 6 | 1 | 32 to 56 |

In the failure, a zone was dead, the writer had just been killed, and a node's start took 35 s. A creation was answered `unconfirmed`, as it should be when the store has not recorded it 10 s after reporting trouble.
The catalog still had every key at the end. The suite gives this test two cores, twelve times as much, so we changed neither that patience nor the test.
