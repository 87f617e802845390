# An outsider's check

    sudo journal/verify/check.sh

That runs every scenario of `torpor verify`, [the probe](probe.py), [the check of features](features), [the check of recovery](#the-check-of-recovery) and [the check of waiting](#the-check-of-waiting),
side by side. It then runs `make test-strict`, and prints a verdict.
[verify.md](../verify.md) has the results. A record can be judged again with the `judge.py` of its check, as in `features/judge.py FOLDER`.

## What the documents promise

This list was made from the promises and the API, as `docs/` states them, by someone who had not read the code. The judge prints each rule's letter, and how often it applied.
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
| T3 | Its effect is there once, though a crash undid a call. Each setting that a rollback undid may bring one more call, no sooner than its own time, and nothing else may | api.md |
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

**Promised, and not checked here:** the front door's limits; the minute after which a cut-off router ends streams; that a fork's storage is freed;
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

## The check of recovery

These promises came later. They too were listed from the promises and the API, as `docs/` states them, by someone who had not read the code.
[recovery/judge.py](recovery/judge.py) applies them, and P1 to P5, to every call.

| rule | promise | from |
|---|---|---|
| B1 | A reboot ends every process, raises `Torpor-Rollbacks`, and answers with a higher checkpoint | reboot.md |
| B2 | It keeps the files, with all that was acknowledged. `lost` does not grow (P1), and spent ids stay spent (P4) | reboot.md |
| B3 | Memory is given up only when someone asks, and once for each reboot's id, however often that is repeated | reboot.md |
| B4 | Only a crash or a reboot raises the count. A leak, a PATCH, an orderly restart, a full or absent store and a damaged cache do not | sandbox.md, full-store.md |
| M1 | A PATCH that was answered is what `GET` shows, also after a reboot, a crash or a rebuild | api.md |
| M2, M4 | A child that leaks is killed, its parent answers, and the actor's output says so | sandbox.md |
| M3 | When a PATCH answers, its limit on memory is in force in the guest | api.md |
| N1 | A listener and a connection with unread data inside `unshare -rn` outlive every sleep, move and crash | sandbox.md |
| G1 | After a rebuild, every actor is there under its own name and template, at its newest reported checkpoint (P1) | registry.md |
| G2 | So is every fork and snapshot, with its source's durable request | registry.md |
| G3, G4 | Deletions and revocations stand, and other tokens still work | registry.md |
| G5 | A rebuild raises every actor's count. No epoch or seq is used again (P1, P4), and `lost` is exact | registry.md |
| P4 | A rebuild forgets an id only if its request was lost, and no durable request was sent and answered after it | registry.md |
| P1 | A lone node whose folder is old or empty, and an old member beside one that lagged, lose nothing that was reported as saved | registry.md |
| H1 | No request is delivered once an answer has been unsaved for three times `--checkpoint-every` | full-store.md |
| H2 | The refusal names the cause, and `torpor ready` fails (R1). On a full store the actor may answer again, but only after such a refusal, and with all its earlier answers saved by the registry's word. It then grows until it is refused again | full-store.md |
| H3 | A pause, a reboot and a DELETE are still accepted, the last two even behind a held request | full-store.md |
| H4 | Saves, and a reboot that was waiting, are complete within two minutes of the deletions or of the servers' return | full-store.md |
| T6 | A repeating timer outlives every fault, and an orderly stop that cuts its call | api.md |
| I1 | Memory and files agree in every tier, also when files in the node's folder are overwritten, cut short or deleted | sandbox.md |
| F1 | A write to one of the template's files shows in that actor's reads and old mappings (I1), and in no other actor | files.md |
| C1 | Wall time and the boot clock move on in a sleep. The monotonic clock stands still, whatever the pause, and through a prefetch | sandbox.md |
| C2 | A prefetch gets 202 | api.md |

Under P5, a sound router may break off a guest's response that has begun, but only while a fault takes that guest's node away. If the request was durable, it must have lasted.

C2 and the monotonic half of C1 apply only to a build that has `prefetch`. The verdict says which kind it was.

**Promised, and not checked here:** rescues, retired builds, and memory that cannot be restored; E2B's ways to reboot, and its timeouts under a wrong clock;
a PATCH of `allow_egress`, and the effect in the guest of `cpus` and `disk`; who may raise a limit; members that are put back under running nodes; `--accept-loss`;
a change of the secret; alerts and metrics; a full disk under a node or a member, which `torpor verify` has; that a prefetch makes a wake faster; and that a node stays within `--node-memory`.

| file | does |
|---|---|
| `guest.py` | It appends each request to a log in a file, which outlives a reboot. The log at the end shows which requests lasted |
| `load.py` | It has about 20 clients, which only act and record |
| `run.py` | It makes the faults of `lone`, `cluster`, `full` and `tight`. `outside` drives real machines |
| `judge.py`, `plant.py` | They judge the record, and then spoil it in about 30 ways, one at a time. A run fails if the judge misses one, or if it did too little (R2) |

Just before a registry is lost, the clients make a durable request, a fork, a snapshot, a creation, a deletion and a revocation, all at once. The `kill -9` follows the last answer.

## The check of waiting

These promises came with waiting actors and secrets. They were listed from `docs/` by someone who wrote none of that code. [waiting/judge.py](waiting/judge.py) applies them.

| rule | promise | from |
|---|---|---|
| W1 | A worker runs one actor at a time | architecture.md |
| W2 | Actors that compute take turns. A run must show more builds in progress on a node than it has workers | waiting.md |
| W3 | An outbound connection in use is a hold: its actor is `running` or `waiting`, and never `asleep` | waiting.md |
| W4 | A waiting actor's clocks run, in RAM or out of it | waiting.md |
| W5 | An actor that has not run since its last checkpoint is not saved again | waiting.md |
| W6 | A cut that is made before a request has begun its response is never committed, so no part of a lost request lives on | waiting.md |
| W7 | A turn goes on with no request: after a hang-up, between two calls, and on another node after a move, a drain or a restart | waiting.md |
| W8 | None of those repeats a call, or rolls an actor back | waiting.md |
| W9 | If a call that reached its server is lost, `Torpor-Rollbacks` rises, also if the guest was idle when it made the call | waiting.md |
| W10 | A guest gets the words of its own call, in order and with no gap, and its memory is intact | waiting.md |
| W11 | No connection outlives a rollback, or lives on in a fork | waiting.md |
| W12 | The bytes of a stream and of an upload arrive once and in order, though they are confirmed in rounds | registry.md |
| P3 | No call, upload or line of a stream gets out that was made after the next incarnation had run | architecture.md, registry.md |
| W13 | A node whose process has died loses its lease before that runs out | architecture.md |
| W14 | A node that is only stalled keeps its lease | architecture.md |
| W15 | When RAM is short, waiting actors leave it with their connections. A run must show that, and keep the rules above | waiting.md |
| W16 | A running E2B sandbox makes progress with no request, and goes on after a drain, a restart and a crash | e2b.md |
| Y1, Y2 | A secret is added for its host and port alone. Once a change has been answered, every new call has the new value | secrets.md |
| Y3 | Neither a guest nor its fork holds the secret in its server's memory | secrets.md |
| Y4 | No call returns a secret, and no file or log of the cluster has one in the clear | secrets.md |

**Promised, and not checked here:** the lengths of slices, lingers and timers' slack, which are speed; the order of the queue; that `--max-busy` ends a hold by calls;
the times for which a silent connection stays in use; a call that outlasts a drain's deadline; HTTP/2 and WebSockets to the outside; a pause or a reboot in the middle of a call;
the bound on the registry's reads; whose secrets a token may use, and the requests that a node refuses to send; and E2B sandboxes that give way when RAM is short.

| file | does |
|---|---|
| `guest.py` | It calls the server in plain HTTP, under TLS or with a secret, on new connections or on a kept one. It asks for no hold |
| `model.py` | It is that server, and records every call, every word of an answer and every line of an upload |
| `load.py` | It has 28 clients, which only act and record. Their actors share 6 workers |
| `run.py` | `waiting-gentle` moves, drains and restarts. `waiting-harsh` kills, stalls and cuts off. `waiting-tight` has one node with too little RAM |
| `judge.py`, `plant.py` | They judge the record, and then spoil it in up to 25 ways, one at a time. A run fails if the judge misses one, or if it did too little (R2) |
