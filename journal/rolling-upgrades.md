# Upgrades that roll, and can be undone

2027-01-10. Status: in use.

Each of the last five releases raised the format, and so needed every node stopped. Now a program writes its cluster's format, and one step raises that once every process is new.
Nodes talk protobuf, and a record travels as its stored bytes. Four machines went forward, back and forward again under load with two kills, and broke no promise.
Only a release after this one can be rolled to, and every later change of stored data needs a gate.

    sudo make test TESTS='-run NextFormat ./test/upgrade ./test/e2b'

## The problem

Three things kept two releases apart.

- A new node raised the format as it started, and waited for the old ones to stop.
- Gob matches fields by name, so any change to a message raised the protocol's version. Of 40 commits that changed a message, 37 had only added fields.
- A node activates an actor from the router's copy of its record. So a router that lacked a field would have had the node erase it.

## Which format is written

A program of format N+1 writes N until the registry says N+1. Four places write the number: packs, manifests, the store's marker and each folder's lock.

| question | options | choice |
|---|---|---|
| How do those places learn it? | A parameter through the checkpoint engine, the catalog, repair, backups and the cold tier. Or one value for the process. | One value, which only rises. To learn late is harmless, since N stays readable. Every transaction is conditional on the registry's identity, which the raise changes, so a node learns before it can read anything that followed. |
| Who raises it? | The last node to be upgraded, by itself. Or the operator. | The operator, with `torpor upgrade finish`. Otherwise the way back would end at the moment when the new release first has all the load. A lone node raises it by itself. |
| How does a process report its format? | A key that each writes. A trailer of the members, and a patch of SeaweedFS. Or its TLS certificate. | The certificate. Each process makes its own as it starts, so the answer cannot be stale, and one function serves all three roles. A key would be wrong for a while after an undo, and would need writing again after a rebuild. |
| What if an old node joins during the step? | | Its lease has its format too, and the raise is conditional on no lease having been written since they were read. A join is conditional on the format. |
| Does an old member stop after the raise? | Stop, or go on. | It goes on, and its folder refuses it at its next start. A member that stopped itself could take the quorum with it in an upgrade that stops only the nodes first. |

A member or a store server that is put back between the look and the raise is not noticed. Its folder is then not marked, and `torpor status` names it.

My first guess was that a member could keep refusing old clients as before. But that check reads the registry at each transaction of an older client, which during a roll is half of the cluster.
It now applies only to clients that are too old to run beside the member. The identity locks out the others.

## The wire

| option | verdict |
|---|---|
| Generated structs in place of ours | Every package would deal in pointers and untyped numbers. |
| Generated structs, and a function for each direction of each message | About 300 fields twice, and each new field three times by hand. |
| JSON for the rare questions | It mangles strings that are not UTF-8, and drops the fields that the public API hides. |
| Generated structs, and one copier that pairs fields by name | Chosen. It is 130 lines. A new field is one line in `peer.proto`. |

`protocompile` does the work of `protoc`, so the recipe needs only Go modules. The generated file has 5,400 lines.

All the messages of one small request, encoded and decoded, in three runs each:

| | time | allocations |
|---|---|---|
| gob | 370, 370 and 349 µs | 2,079, of 108 KB |
| protobuf | 39, 38 and 37 µs | 204, of 15 KB |

Gob spent nearly all of that on compiling its types again, since each call had a new stream. Hand-written copies might save 25 µs more, which is under 1% of a request.

`torpor bench requests --parts idle,one --actors 32 --nodes 3 --workers 32 --step 4s`, on three cores of a busy machine, with two programs that differ only in this, in turn:

| | p50, ms | p99, ms | processor time of a request, ms |
|---|---|---|---|
| gob | 3.4, 3.7, 4.6 | 8.3, 8.8, 12.1 | 6.9, 7.6, 9.5 |
| protobuf | 2.9, 3.1, 2.9 | 6.0, 13.2, 6.5 | 6.2, 6.8, 6.3 |

So it saves about 0.5 ms, where the guess had been 1 ms. One request in three stays on its router's node, and never paid. The runs with a high p99 had a slow shared disk.

**The test that fills every field** of every message, and names those that do not arrive, found two things in its first 20 minutes.
One was a field that is folded into another on purpose. The other was a new field of a head, which a rewind would have lost.

## Records

A record travels in the registry's own encoding, so there is one list of its fields, and not two.
An unknown part was always refused, which is safe, and makes every new part wait for the raise. Parts with tags from 200 on have a length, and an older node keeps them unread.
That suits only a hint which stays true whatever else changes, since the older node will not update it.

The registry's JSON values have no such parts. An older node that rewrites one drops what it does not know, so a new field there needs the gate. No test enforces that.

## The rolls

The second build is this tree with the format raised by one, through `go build -overlay`, so the product has no switch for tests. Its sandbox build has another name, which old nodes fetch from the store after the undo.
Each run has 12 restarts of a machine, and kills a whole machine halfway and after the raise.

| run | plain calls answered outside the kills | p50 | p99 | slowest | slowest during a kill |
|---|---|---|---|---|---|
| 497 s, with the canary on each machine that stops | 2,375 | 41 ms | 1.74 s | 9.5 s | 6.9 s |
| 274 s, as the test is now | 1,221 | 39 ms | 1.12 s | 1.95 s | 9.1 s |
| 301 s, the same, beside a second cluster and other tests on its three cores | 1,223 | 83 ms | 2.36 s | 8.7 s | 9.5 s |

The load has requests that sleep on purpose, and those of about 1.8 s waited at their actors. The one of 9.1 s waited behind a move that the load had asked for, between two live nodes, and which ended as its own wait of 10 s ran out.
Other saves took 0.2 s meanwhile, and another move took as long with no kill. The likely cause, which I did not prove, is the guest's open connection to the witness: a move waits for an outbound call.

In the second run I read every refusal and interruption. One was a request at a killed node. Six were moves to a node that was draining. The others were the load's own: waits of about 200 ms, deleted actors, and guests that were told to exit.
A client that dials a stopped node's port is refused, as in any restart.

With a second build that writes its own format at once, the test fails at its look into the store and the folders.

The checker's rule for orderly restarts now excuses a request that was in progress at a node's kill. No other scenario has both.

Under E2B's SDK, long commands in two sandboxes kept every line through six restarts, an undo and the raise, and no short command failed. Their router stayed up.

## What stands in the way now

- A stream dies with its router, 30 s after that node's SIGTERM. That needs [a router that is a process of its own](lone-routers.md).
- A stop takes 30 s whenever a guest makes one outbound call after another.
- The second build differs only in its number, so no gated feature has been played. The first real raise should roll from the last release in this test.
