# An outsider's check

    sudo journal/verify/check.sh

That runs every scenario of `torpor verify`, [the probe](probe.py) and [the check of features](features), side by side, and prints a verdict.
[verify.md](../verify.md) has the results. A record can be judged again with `features/judge.py FOLDER`.

## What the documents promise

This list was made from the contract and `docs/`, by someone who had not read the code. The judge prints each rule's letter, and how often it applied.
[promises.md](../../docs/promises.md) has the five promises in full. Here they are P1 to P5, and are applied to every call below.

| rule | promise | from |
|---|---|---|
| K1 | A fork or a snapshot holds all that was acknowledged before it, unless its `Torpor-Rollbacks` has risen and `lost` lists it | forks.md |
| K2 | It holds nothing sent after its answer, nor what its router got 100 ms after it | forks.md, api.md |
| K3 | Copies of one call begin alike. No crash undoes what they hold, in them or in the source | forks.md |
| K4 | A repeat makes nothing new. After `not_delivered`, nothing is ever made | forks.md |
| K5 | Deleting one side never harms the other: every actor is read back from the store, with collection hurried | forks.md |
| K6 | A copy has none of its source's request ids, answers or timers | forks.md |
| K7 | A copy that is made just as its source or its snapshot is deleted is whole, or is not made | forks.md |
| T1 | A timer that the guest remembers fires, with no other request, also if the client that caused it has left | api.md |
| T2 | None fires early, nor after it was cancelled in good time | api.md |
| T3 | Its effect is there once, though a crash undid a call | api.md |
| T4 | Only a crash leaves a timer that the guest does not remember | api.md |
| T5 | No client can send `Torpor-Timer` | api.md |
| P1 | An answer that sets a timer is durable | api.md |
| S1 | A command's or a terminal's output, and its input, have no byte lost or repeated, through `actor exec` and E2B's SDK | agent.md, e2b.md |
| S2 | No command runs twice | e2b.md |
| S3 | A rollback is never hidden, nor made up: if a command's work is gone, the SDK had `data_loss` first | e2b.md |
| S4 | No move, pause or drain ends a command | e2b.md |
| E1, E2 | If `setTimeout` or `connect` returns, the old timeout does nothing. One that is left kills or pauses, and not early | e2b.md |
| A1 | A token allows its own actors through every router, and no others | tokens.md |
| A2, A3 | It is refused from its expiry; at once where it or its parent was revoked; and within 5 s everywhere, by a cut-off router too | tokens.md |
| A4, A5 | Streams, followed logs and a sandbox's access token end with it | tokens.md, e2b.md |
| D1, D2 | Drains and orderly restarts roll nothing back, and give only 503, 429, 504 or a refused connection | deploy.md |
| D3 | A drained node runs nothing, and its `/readyz` fails | deploy.md |
| O1 | `Torpor-Port` reaches that port, on loopback too | api.md |
| P3 | Nothing that a replaced incarnation made gets out: by another port, in its logs, or as a timer that it set or cancelled | api.md, monitoring.md |
| L1, L2 | Logs repeat no line, skip none that lasted, and hold no other actor's | monitoring.md |
| L3 | The timeline keeps the latest rollback, and agrees with `lost` | dashboard.md |
| X1 | All of that works over TLS, and a renewed certificate is served at once. No guest's bytes are in the clear on any disk | api.md, SECURITY.md |

**Promised, and not checked here:** the front door's limits; the minute after which a cut-off router ends streams; a restore ending tokens; that a fork's storage is freed;
a timer's 250 ms, which is only printed; a hold that a drain carries over; the agent's files and watches, and its 60 s for a stream with no reader; the SDK's own `fork`, `pause` and links; upgrades; and the hostile guest.

## How

| file | does |
|---|---|
| `guest.py`, `emit.py` | Each thing that the guest does is a dated link of a chain, in memory and in a file. A command prints a chain of random links, so output spliced across a rollback shows |
| `load.py`, `sdk.mjs` | about 30 clients, which only act and record |
| `run.py`, `rig.py` | `harsh` kills, stalls and cuts off, in 11 faults. `gentle` drains each node and restarts each process. `outside` drives real machines |
| `judge.py` | judges the record. A run that did too little fails (R2) |
| `plant.py` | then spoils that same record in over 20 ways, one at a time. If the judge misses one, the run fails |

A node that is cut off here can still be reached by clients. That is the hard case for tokens and for promise 3: it has someone to talk to.
Each fault begins while a guest on that node is streaming, printing, and in a request that will change its timers 11 s later.

**Late is not wrong.** Safety is judged by when a request was *sent*, or by the guest's own clock, so no starvation can convict. Only "a refusal is on time" and A4 put a limit on
a delay. They allow for time in which the recorder itself did not run, and a late refusal is printed as LATE, with the machine's load. It still fails the run.
