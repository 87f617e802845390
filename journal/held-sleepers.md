# A node keeps its sleepers

2027-01-08. Status: in use.

A node released an actor with its last commit, so even a wake from RAM wrote to the registry, and its answer waited for the catalog to have that.
A node now keeps the incarnation for as long as it keeps the sandbox, frozen, compressed or parked. With [its log](node-log.md), such a wake makes no call to the registry.
A saved sleeper still counts no rollback when its node dies, but it waits for the lease if the whole machine is lost.

    go test ./internal/router -run Sleeper && sudo bin/torpor bench requests

## Gain and cost

Four nodes with logs ran on 32 cores. 256 counters had gone to sleep by themselves, and about 150 were woken at 50 a second. Each cell has three runs.

| a saved sleeper is | p50 of a wake from RAM, ms | p99, ms | the cluster's cores meanwhile |
|---|---|---|---|
| released | 23.0, 22.5, 18.5 | 31, 32, 24 | 3.7, 3.5, 3.4 |
| held | 8.5, 7.1, 7.6 | 12, 10, 10 | 2.1, 1.7, 1.8 |

`TestASleeperOutlivesItsNode` sends a request just after it strikes the node. In one run on a busy machine, the answer came after 0.35 s if the node was killed, and after 5.1 s if it was frozen.
A released sleeper waited in the second case only until its router gave up on the silent node. That is a sixteenth of the lease or more, about 0.3 s, which we did not measure.

## What still releases

| event | why |
|---|---|
| A pause | Its client expects a long sleep, or is about to drop, copy or export the actor. Those work on the record alone. E2B's check of a paused sandbox also comes only before an activation. |
| A request finds no free worker | The actor must be able to move. |
| The sandbox is closed, dies, or cannot be lowered | The next wake is from packs, on any node. A sleeper's dead sandbox counts as no crash. |
| A drain, a stop or a drop | The sandbox is closed. |
| A change of limits, or a larger disk that is still to come | The activation is what starts a new instance for those. |
| The sleep of a background actor, or of one with a stream that can be resumed | Wake timers and routers read the record to tell a sleep from a wake. So E2B's sandboxes gain nothing yet. |
| A sleep on an old sandbox build | That build may be retired, which only an activation checks. |

A resting guest's outbound connections are reset, as a release did.

## Options

| option | result |
|---|---|
| Keep the incarnation for a fixed time after the commit. | Each sleep then costs one more write, and an agent's gaps have no typical length. Not built. |
| Keep it for actors that are only in the disk cache too. | A restore hides its activation already. Many more actors would wait for a dead machine. Not built. |
| Let any router take a saved sleeper from a silent node, with no wait for the lease. | Only the node's log says that it is saved, and to read that is to seal it for all of the node's actors. Not built. |
| **Keep it with the sandbox.** | Chosen. |

## What we got wrong

- **That a move would cost only the release.** A router lets a holder keep a request for 150 ms, and for longer while its queue moves, since a move used to need a save.
  After the release it asks the same node again, as the last one, for 60 ms more. The node now gives a resting actor's request those 60 ms once, over both attempts.
- **That a commit of a sleeping guest clears the mark of unsaved work.** Only the release did, if a last packet had left during the upload. Such a sleeper would have counted a rollback.
- **That a resume was remembered.** A full node closed the resumed actor and forgot it, and its request then moved after 60 ms. The node now remembers it for 30 s, as it does a hint.

## In the simulator

The simulator keeps saved sleepers, except in a replay of a real run that is older than they are. Its first version, b9d99789, lacked the limit of 60 ms above, and was taken back.
On such a run's traffic that version gave a p50 of 81 ms and a p99 of 557, where the real run had 90 and 275. So holding may lengthen the tail when workers are scarce. We have not checked that on real nodes.
