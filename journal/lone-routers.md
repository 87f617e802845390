# A router that is a process of its own

2027-01-10. Status: in use.

A stream died with its router, and every router was a node's. So a restart of four machines, one at a time, failed 16 of 16 long commands of E2B's SDK.
`torpor router` is a node's gateway and router with no actors, lease or folder. It is built from the same steps as a node, and asks nodes for the three things that it cannot know.

    sudo make test TESTS='-run LoneRouter ./test/upgrade'
    sudo make test TESTS='-run Roll.*ToTheNextFormat ./test/upgrade ./test/e2b'

## What a router got from its node

The options were judged by reading. Only the chosen ones were built.

| need | options | choice |
|---|---|---|
| To know that the registry is not an old copy | Trust the nodes, which stop if it is. Or check it against the store's catalog, as they do. | It checks. A router answers for tokens, creations and deletions with no node at all. It needs the store for the data key anyway. |
| To give up on a node that has lost its lease, unless an outage took every lease | The onlooker that backups use, which counts a whole lease of heartbeats. Or ask a node whether its own router would. | It asks. The onlooker would add 5 s to every failover, and the question adds one round trip. |
| Heartbeats for its clients' revisions to name | Write its own. Or read a node's, twice a second. | It reads. Two processes of one name overlap in a replacement, and the later start would end the earlier one's, whose clients would be told of a loss. |
| Sandboxes and volumes, for templates, exports, imports and rewinds. A lease, for E2B's builds | A message between nodes for each. A redirect. Or a tunnel to a node's own API. | The tunnel: one call between nodes, and `httputil.ReverseProxy`. The logic stays in one place, no port is added, and clients need not reach nodes. |
| A template that is made at first use, or copied for a tenant | Pass the whole call on. Or ask a node to make it. | It asks, since the call's body has been read by then. |
| The ledger of a sleeping actor that is forked, for its timers | Wake the actor. Or read it. | It has a checkpoint engine with no folder. |

## Replacing itself

`cloudflare/tableflip` hands the listening socket to a child. Three things had to change around it.

- **Two processes share the socket for a moment.** The listener waits for the kernel's queue and then accepts, and holds later requests meanwhile.
  If the other process took that connection, the accept would block, and the router with it. So an accept has 10 ms.
- **A node's stop puts a filter on its socket,** which drops new connections. On a shared socket that would shut the successor out too. So a stop first waits until no successor can come.
- **Go's server closes a kept connection right after its answer,** once keep-alives are off. A client whose stream has just ended sends its next request at that very moment.
  So the old process says `Connection: close` in each new answer, and closes only connections that have been quiet for 10 s.

The library refuses a second replacement while the first process lives, which can be hours. A signal then waits for that. `SO_REUSEPORT` has no such limit, but resets the connections in the old socket's queue.

## The rolls

Both tests ran on three cores of a busy machine. The first has 12 restarts of a machine, six replacements of a router, two kills and the switch of format.

| load | result |
|---|---|
| `torpor verify`, through two lone routers (2 runs) | No promise was broken, and no call lacked its answer. Outside the kills, 1,366 and 1,635 plain calls had a p50 of 57 and 31 ms and a p99 of 1.85 and 0.96 s, and the slowest took 8.7 and 7.2 s. During them it took 8.9 and 8.8 s. |
| E2B's SDK, through one (3 runs) | All long commands kept every line through six restarts and a replacement. Of 335, 113 and 121 commands of 500 ms, the slowest took 4.9, 2.2 and 0.9 s. The first run then failed at the switch: see below. |

I read every refusal of a plain call in the first run of `verify`. All were the load's own: waits of under a second, deleted actors, and ids that were used again.
The slowest times are those of [the rolls through nodes' routers](rolling-upgrades.md#the-rolls), where such calls waited behind moves.
After each kill, the first actor answered in 0.57 to 0.65 s.

By hand, older tests were also pointed at lone routers. The SDK's tests without faults passed, and so did 41 of 42 tests of tokens, quotas, revisions, TLS and builds.
The other one, and the SDK's tests with faults, stop a node in order to stop its router.

## Wrong guesses

- The first upload through the tunnel ended in EOF. When a node ends a call, `net/http` closes the request's body, which was also the pipe that still had the answer to pass on.
- I thought that a line in the manual could keep an operator from finishing an upgrade under an old router. Both tests did so at their first run, and failed:
  a kept connection had begun a new long command in the old process, which stopped at the switch. So each process now tells two nodes its format every second, and the switch is refused.
- I meant to lock a folder, as every other role does. Its successor could not have had the lock. `torpor up` finds a router's processes by their arguments.

## Not done

The dashboard lacks a lone router's refusals, and nothing misses one that has died. The unit passes `systemd-analyze`, but its reload has not been run under systemd.
