# A dead store server retires by itself

2027-01-08. Status: in use.

`store retire` and `store check` read the whole store in one process, which works out at 80 days for 2,000,000 actors.
Until an operator had retired every dead server, no read could say "not found", and the collector needs that answer.
Now the nodes share a check, a retirement reads in full only its server's groups, and the cluster retires a dead server in three steps, of which two can be undone.

    go test ./internal/service/upkeep
    make test-many-servers

## When may a read do without a server's word?

| option | verdict |
|---|---|
| Ask only the first servers of the pack's order | A put may go any distance down the order, and new servers push old holders further. It would say "not found" of a pack that exists. Not built. |
| Do without any two servers, since a pack has three copies | The third may have been wiped, and then the silent ones have the last copies. With 5% of 1,000 down it would not help anyway. Not built. |
| Do without a server once repair has replaced its copies | A server that the reviewers cannot reach may still take puts from other nodes. Not built. |
| **First keep puts off the server, and then prove that nothing needs it** | Chosen. The first half was there already, since each put asks the registry whether its servers are retiring. |

So a server that has failed every ping for ten minutes is marked as retiring (*abandoned*), and gets a second mark once the proof has passed (*relieved*).
If it answers, both marks go. A wrong suspicion therefore costs only copying, and needs no agreement among the nodes.
A read trusts the second mark only once the registry has confirmed its list, so a rebuild, which goes by old lists, never does.

Removal is the one step that cannot be undone, and a seal of a node's log does without a keeper that has been removed. So it waits three days, and for every log to have left the server.

Our first run of four rounds found a flaw. When a whole zone was abandoned, [the catalog's set](catalog-servers.md) dropped its last server there, and had only four.
Two of those froze just after the zone had returned, and the catalog stopped. An abandoned server now stays in the set if no other can take its place, as a dead one always did.

## What a retirement proves

The reviewers [say](mirrors.md) that no pack which can be seen lacks copies. That leaves packs whose only copies cannot be seen, and only the heads name those.

- Every head's manifest is read, since a fork has packs of other owners. We first meant to choose actors by their own groups, which would have missed those.
- A pack is read in full if the server is among the first six of its order. That is 0.6% of the store, with 1,000 servers.
- One byte of every other pack is read, to show that it is not hidden. That is 280,000 small reads for each of 1,000 nodes.

At first we left that last step out unless three servers were down, leaving or not yet filled, since fewer cannot hide a pack. That was wrong.
A server whose disk is not mounted comes to count as filled, and could then be retired with the last copy of a pack from outside its groups.
The count of three still decides whether a start is taken for filled while others are down.

## Sharing a check

| option | verdict |
|---|---|
| The command calls the nodes, and keeps its place in a file | The work stops with the command, and the cluster's own retirements have no such file. Not built. |
| Nodes claim parts in the registry | Claims must expire, and a frozen node holds its part until then. Not built. |
| **Parts are dealt out by number, and only results are written** | Chosen. The command takes any part that has no result, so it needs no node at all. |

A result names only the actors that failed, and the leader checks those again. So a node that is cut off raises no false alarm, and a proof that fails is tried again on those actors alone.
At 64 MiB/s a node, a whole check of 1.15 PB on 1,000 nodes works out at 19 hours, and the full reads of a retirement at 7 minutes.

## With 100 servers

This is one run of `make test-many-servers`, on 56e4bfbb and a quiet machine of 32 cores. It has 100 real servers in three zones, a registry, a catalog, and ten nodes' repair in one process, with no sandboxes.
Its actors are tiny, and grow from 300 to 1,110 with no save failing. A server is abandoned after 1 s here, and removed 1 s later. So the times, in seconds, are those of the work itself.

| servers struck | all relieved, and "not found" works | another may stop | that one is wiped and filled | the store is checked | all readmitted |
|---|---|---|---|---|---|
| 5, killed | 14.6 | 0.8 | 5.3 | 4.4 | 1.0 |
| a zone of 33, killed | 20.9 | 0.1 | 1.4 | 1.7 | 1.1 |
| 5, frozen | 28.0 | 0.1 | 1.1 | 2.0 | 0.4 |
| a zone of 34, frozen | 18.4 | 0.1 | 1.2 | 1.8 | 2.8 |

The first zone was allowed to stop after 11.3 s, just after five servers had returned, and the second after 0.1 s. We did not find out what the first waited for.
At the end a dead server was removed after 18.5 s. Its two proofs read 127 packs in full, of 1,110.

## What it does not do

- For the first ten minutes of a server's absence, and until its copies are replaced, "not found" is still "try again". So it is during any restart.
- A read of a pack that does not exist still asks every server, twice.
- The leader reads all the templates and snapshots itself, and lists the actors once to cut the parts.
- An actor whose manifest is lost holds up every retirement until it is deleted, as it did before.
- A server that answers pings from a dead disk is not abandoned.
