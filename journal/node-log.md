# A fenced log for each node

2027-01-08. Status: modelled, and not yet built. Nothing in the product works as this entry says. It is the specification for the work.

Every answer waits for the registry's leader and the catalog's writer: seven round trips, and 14 to 23 ms. With a log of its own on four keepers, a node needs two trips, and a prototype took 4 to 5 ms.
The prototype could forget a request id when two disks were old, which today's design survives. Here a seal proves that it has the whole log, or waits.
That costs three more copies of each entry in a cluster of fewer than three zones, and an operator's word after a power cut of every zone in a larger one.

    go test ./test/model -run 'Seal|ChangeOfLogs|Reap'    # `make test-models` searches the larger bounds

## Goal

A request to a held actor, and a wake on the actor's own node, make no call to the registry and wait for no catalog. [The five promises](../docs/architecture.md#what-is-promised) stay as they are.

Only three steps of [today's protocol](../docs/architecture.md#leases-and-fences) move to the log: deliver, hold and confirm. Heads, fences, pins and garbage stay in the registry and the catalog.
No log names a head, and no pack is deleted on a log's word.

## Invariants

1. **Whoever ends an incarnation knows every entry that its node has acted on.** The holder knows them from memory. Anybody else seals the log, and proves that it has read all of it.
2. **No check passes once an incarnation has ended.** The holder closes its own gate first. Anybody else seals the log first.
3. **The node uses every log that the registry or the catalog may name.** So invariants 1 and 2 hold whichever of the two is believed.
4. **Work shows only when the log has an entry of its epoch.** So a reap can tell unsaved work from a saved sleeper.

## What each party stores

| party | what | where |
|---|---|---|
| A **keeper**, which is a part of each store server | For each log that it has opened: a prefix of the entries. | On disk, synced before it answers. |
| A keeper | Which logs this process has opened, and which it has sealed. Its **process id**, which is random. | In memory only. |
| An **anchor**, which is a keeper in a registry member's process | What any keeper stores. | Beside the member's data. |
| The registry | The node's **log key**: the log's random id, its keepers and its anchors, or else "no log". The key outlives the lease. | The catalog has it too. |
| The registry | In each heartbeat: the log's id, and the length that each keeper has acknowledged. The last heartbeat outlives the lease. | The catalog does not have it. |
| The node | Its **live entries**, which are those that no commit in the catalog covers. The length that each keeper has acknowledged. | In memory only. |

An entry names its actor, the incarnation's fence and nonce, and the epoch in which it was made. A **deliver** also has the request's id and seq. A **hold** has nothing more.
An **empty entry** names nothing. While a node has a log, an actor's record may lag in its seq, its epoch and its mark of unsaved work.

## Steps

A **quorum** is three keepers, and two of the three anchors if the log has anchors. The names in the last columns are the planted bugs, each without its `NO_`.

### The keeper

| rule | planted bug |
|---|---|
| An append names its index. A keeper takes entries only in order, and answers with its length. | |
| A keeper that restarts takes all its logs to be sealed, and says that it has restarted. So no disk can forget a seal. | `SEALING_AT_RESTART` |
| The call that opens a log names the keeper's process id. So a late repeat cannot open it again on an empty disk. A process never opens a log that it has been asked to seal. | `NAMING_THE_PROCESS` |
| A sealed log takes no append and passes no check. | `SEALING` |

### The holder

| step | rule | planted bug |
|---|---|---|
| activate | It is today's step. No output leaves until the catalog has it. | `CATALOG_BEFORE_OUTPUT` |
| deliver | The node gives the request the next seq, and appends. The guest sees it once a quorum has the entry. | `APPENDING_FIRST`, `THIRD_COPY`, `SECOND_ANCHOR` |
| deliver | Appends may overlap, but the guest sees requests in the log's order. | `DELIVERING_IN_LOG_ORDER` |
| deliver | An append that fails may yet be found. Its entry stays live and goes to the next log. The node never says that such an id is unspent. | `SETTLING` |
| hold | Wherever today's node marks the record ([`work.go`](../internal/node/work.go)), it appends a hold, unless the log has an entry of the **current epoch**. Output waits for that entry. | `MARK_BEFORE_OUTPUT`, `MARK_FOR_EACH_EPOCH` |
| confirm | After the output was made, a quorum says that the log is open. That touches no disk. | `CHECK`, `ANCHORS_IN_THE_CHECK` |
| any call | A keeper that has less than it once acknowledged has failed, and counts no more. | `DOUBTING_A_SHORTER_COPY` |
| heartbeat | The node first appends an empty entry. The heartbeat then has each keeper's length. If the append fails, the heartbeat goes out with the last lengths. | `EMPTY_ENTRY`, `LENGTHS_IN_THE_HEARTBEAT`, `LENGTH_FOR_EACH_KEEPER` |
| cut | The checkpoint's seq is the last that the guest has seen, and not the last that was appended. | `CUTTING_AT_THE_DELIVERED` |
| commit | It is today's step, and keeps the actor held. If the guest is busy, or has been since the cut, the log must first have an entry of the current epoch. | `MARK_BEFORE_THE_COMMIT` |
| commit | An entry stops being live once the catalog has a commit whose seq and epoch are both at least the entry's. | `CATALOG_BEFORE_FORGETTING` |
| sleep | The actor stays held while it is frozen, compressed or parked. Its mailbox keeps each router's counter, since the next wake has the same fence. | `KEEPING_COUNTERS_ASLEEP` |
| release, abandon, reboot, DELETE | The node closes the actor's gate, and only then sends the step. That has the verdict below, on the entries in its memory. It needs no seal. | `CLOSING_THE_GATE_FIRST`, `IDS_IN_ITS_OWN_END` |

A held record no longer says whether the actor is saved. So a pause, a fork, a move and `GET` must ask the holder (`ASKING_THE_HOLDER`).

### A change of logs

A node changes logs every minute, and when a keeper fails or the log is sealed.

| step | planted bug |
|---|---|
| 1. Open a new log, on all its keepers. From now on each append and each check needs a quorum of **both** logs. | `WRITING_TO_THE_OLD`, `WRITING_TO_THE_NEW`, `CHECKING_BOTH` |
| 2. Append the live entries to the new log. | `CARRYING_OVER` |
| 3. Put the new log in the log key, if that still has the old one. | |
| 4. Wait until the catalog has that. | `CATALOG_BEFORE_THE_SWITCH` |
| 5. Read the records of all held actors again, and close the gate of each whose incarnation has ended. Then stop using the old log. | `READING_AGAIN` |
| 6. Free the old log. A dead node's log is freed once the catalog has the end of each of its incarnations. | `CATALOG_BEFORE_FREEING` |

If the old log has lost its quorum, requests wait until step 5. If it has not, nothing waits.

**The fallback is the same change,** with the registry in the place of a log. An append there is today's deliver or hold, and a check is today's confirm, with its wait for the catalog (`CATALOG_IN_THE_FALLBACK`).
Step 3 writes "no log", and only once the catalog has the ids of step 2 (`CATALOG_BEFORE_THE_FALLBACK`). The way back is the same again. Ids that are in the registry stay there until a commit drops them.

### Ending another node's incarnation

A reap, a DELETE, a rebuild and `CountRollback` all do this. A DELETE first asks the holder, which spares the seal.

1. Read the node's log key and its last heartbeat. If the key says "no log", the step is today's.
2. Seal the log on all its keepers, and read it (`SEAL_IN_A_REAP`, `SEAL_IN_A_DELETE`, `SEAL_IN_A_REBUILD`). One seal serves all of the node's actors, at any later time.
3. Go on only with the proof below. Otherwise the actors wait, as they do for a head that cannot be read.
4. Write the verdict, on condition that neither the record nor **the log key** has changed. That goes for "no log" too (`COMPARING_LOGS`, `COMPARING_WITH_NO_LOG`).

A keeper is a **witness** if it answers, knows the log (`DOUBTING_THE_EMPTY`), and has the length that the heartbeat gives for it. It has **lasted** if its process is the one that opened the log.
The log is the longest copy that was heard.

| who seals | what it needs | planted bug |
|---|---|---|
| A reap of a log with no anchors | Three witnesses, of which two have lasted. | `PROOF`, `THIRD_WITNESS` |
| A reap of a log with anchors | Three witnesses among the keepers, and two among the anchors. None need have lasted. | `COLD_SEAL` |
| A rebuild, or a reap with the operator's word that no disk was put back | An answer from every keeper, and three witnesses. | `HEARING_ALL` |
| A DELETE, which needs no entry | An answer from any quorum. | `QUORUM_FOR_DELETE` |

A rebuild seals every log that the catalog names before it serves, and then leaps the counters as it does today. As in today's rebuild, `--without` excuses a keeper that is lost for good.
`--accept-loss` ends the incarnations with no proof: it counts a rollback for each, leaps their counters, and may forget ids.

**The verdict** uses only the entries of this incarnation (`FENCE_IN_ENTRIES`), and adds them to what the record and the registry have (`KEEPING_THE_REGISTRYS_IDS`).

| field | value | planted bug |
|---|---|---|
| The spent ids | Those of all delivers beyond the head's seq. Thousands may not fit in a transaction, so they may go in a pack that the record names. | `IDS_IN_THE_REAP` |
| The seq, and so `lost` | The highest. | `SEQ_IN_THE_REAP` |
| The epoch | The highest. | `EPOCH_IN_THE_REAP` |
| A rollback | It counts if the record has the mark, or an entry's seq **or** epoch is beyond the head's. A saved sleeper has neither. | `SEQ_IN_THE_VERDICT`, `EPOCH_IN_THE_VERDICT`, `SPARING_THE_SLEEPER` |

## Placement

The loss of the node's own zone must leave three keepers, or nobody can reap it. The loss of any other zone only makes the node change logs, from its memory.
Where servers have no zones, each machine is one for the first of these rules.

1. At most one keeper is in the node's own zone, and none if there are four other zones.
2. No two keepers share a machine, unless the cluster has only one. They are spread over as many zones as there are.
3. A log has anchors unless its keepers are in three zones or more.

| cluster | keepers | anchors |
|---|---|---|
| Three zones or more | Four. With three zones, one is in the node's own, and the others have two and one. | None. |
| Two zones | One in the node's own, and three in the other. | Three. |
| One zone, of four machines or more | Four, on four machines. | Three. |
| Three machines | Three, and an append needs them all. A reap needs two witnesses among them. | Three. |
| `torpor up` | One in each of four store servers' folders, or of three. | Three. |
| A lone node on a folder | One, in the store's folder. This row is not modelled. | One, in the registry's folder. |
| A bucket, a shared folder, or fewer than three keepers to be had | None. The node uses today's path. | None. |

## Old disks

The prototype's seal took any three keepers that knew the log. Let A, B and C have an entry, which D has missed. A and B get old disks, and C is out of reach.
A, B and D then agree that the entry never existed, and its request can be delivered twice. Today the registry would still have that id. `NO_PROOF` is that rule, and the model finds this case.

| option | result |
|---|---|
| The heartbeat's rule alone. | It narrows the case to disks that are less than a heartbeat old, and does not close it. It stays, because it is all that exposes a machine that is put back with its memory. |
| After restarts, hear all four. | It survives two old disks, and not three (`COLD OLD=3`). Today's design survives three, while the registry is sound. It is the rule for a rebuild, where the registry is not. |
| Trust only keepers that have lasted. | It survives any number of old disks (`OLD=4`). But after a power cut nobody has lasted, and every held actor waits (`NO_COLD_SEAL`). |
| Count a rollback whenever there is no proof. | It keeps promise 1, but not promise 4. Every saved sleeper would count a rollback after a power cut. |
| Keep a copy on the node's own disk. | That disk is often a keeper's too, and a lost machine takes it along. Not modelled. |
| Anchors for every log. | It is safe, and never needs an operator. But every request of the cluster then reaches three machines. |
| **Keepers that have lasted, and anchors where one power cut can strike them all.** | Chosen. |

No rule that reads only the keepers can do better. Take a power cut just before an append. Then take one just after it, with the three disks put back by an instant. Every disk is the same in both cases.
So a seal either waits in both or forgets in one, unless the entry is also on a disk of another kind. Today's ids are on two kinds, the registry's and the store's. Anchors keep it so.

| fault | today | with anchors | with none |
|---|---|---|---|
| Any number of the store's disks are old or empty, and any servers are silent. | No id is lost. | No id is lost. | No id is lost. |
| The power fails everywhere, and one machine stays down. | It recovers by itself. | It recovers by itself. | Held actors wait for the operator's word. |
| One store machine is put back with its memory. | No id is lost. | No id is lost. | No id is lost. |
| Store machines are put back with their memory, to before a heartbeat that they had kept up with. | No id is lost. | No id is lost. | No id is lost. |
| One is put back with its memory by less than that, and a second is put back in either way. | No id is lost. | No id is lost. | **An id or a seal can be forgotten** (`MEMORY=1 OLD=1`). |
| A member and two store servers are put back, and the other holders are silent. | An id can be lost. | An id can be lost (`BOTH_KINDS`). | An id can be lost in a rebuild that excuses the silent one. |

So a log with anchors is as safe as today in every row. One with none is weaker in one row, which needs a running machine's memory to be put back, and which no seal can see.
A cluster that restores machines in that way must keep anchors whatever its zones.

## What it costs

- Anchors make seven syncs of each append in place of four, side by side. They have no leader, and any two will do, but all of a cluster's requests reach the three members' machines.
  The prototype's keepers took 30,000 appends a second in an open loop, and 140,000 from 256 callers, on ten shared cores. Neither figure is from a real network, and anchors have not been timed.
- A reap waits while two of a dead node's keepers are down. If 5% of machines fail at one instant, that is 1.4% of their logs (worked out).
- A sleeper whose whole machine dies waits for the lease, of 5 s. Today it has no holder, and wakes elsewhere at once.

## The models

[`log_seal.pml`](../test/model/log_seal.pml) has the keepers and the proof, [`log_change.pml`](../test/model/log_change.pml) the change of logs, the fallback, DELETE and the rebuild,
and [`log_record.pml`](../test/model/log_record.pml) the order, the verdict and the sleeper. `order.pml` has the routers' counters. Each planted bug above breaks a promise in the suite.

| model | setting | states | where it holds |
|---|---|---|---|
| `log_seal.pml` | Four keepers, and any number of old disks. | 758 | The suite. |
| `log_seal.pml` | One keeper is put back with its memory. | 1,557 | The suite. |
| `log_seal.pml` | Any number are put back with their memory, to before a heartbeat. | 48,132 | The suite. |
| `log_seal.pml` | Those, and any number of old disks too. | 77,784 | `make test-models` |
| `log_seal.pml` | A rebuild's seal, and two old or empty disks. | 632 | The suite. |
| `log_seal.pml` | Three keepers with anchors, and any number put back with their memory. | 71,171 | The suite. |
| `log_seal.pml` | Four keepers with anchors, and any number put back in either way. | 156,797 | `make test-models` |
| `log_change.pml` | One id, and one change. | 69,532 | The suite. |
| `log_change.pml` | Two ids, and two changes. | 2,864,373 | `make test-models` |
| `log_record.pml` | Two incarnations, three entries and one cut. | 96,464 | The suite. |
| `log_record.pml` | Two incarnations, four entries and two cuts. | 2,186,440 | `make test-models` |

The rows for `make test-models` were searched one by one. Its other settings have not been run in their present form.

They leave out deadlines, and so promise 5, which rests on the router's and the mailbox's timers as it does today. They have one actor, and no nonce.
Each takes the others' results as given, and the catalog to be right. Nothing checks that they fit together, but the fault tests will.
Their only check of progress is that a seal which hears enough sound keepers ends.

## What we got wrong

The model found the first of these. The others came up while we wrote it.

- **The fallback must wait for the catalog twice.** A registry that was put back lost the ids of step 2. The node then wrote "no log", and the only other copy was freed.
- **One length in the heartbeat is not enough.** A slow keeper can have that length while two that were put back make up the three. Each keeper is held to its own.
- **A hold covers one epoch.** Today the commit decides whether the record's mark stays. A log cannot take an entry back, so a commit cancels all that is in its epoch or before.
- **An entry's epoch is not always its work's.** A request can be appended before a cut, and reach the guest after it. So the verdict needs the seq as well as the epoch.
- **"No log" must be compared too.** A reaper that has found no log can otherwise end an incarnation whose node has just taken one.
