# A fenced log for each node

2027-01-08. Status: in use.

Every answer waited for the registry's leader and the catalog's writer: seven round trips, and 14 to 23 ms. With a log of its own, a node needs two trips and no leader.
[docs/node-log.md](../docs/protocol.md#the-nodes-log) states the protocol, and [keepers](keepers.md) has the log itself, its proofs and what requests gained. This entry says why the protocol is as it is.
It costs seven copies of each entry, and a dead node's actors wait while too few of those can be heard.

    go test ./internal/registry/logged -bench Reap -benchtime 2x
    go test ./test/model -run 'ChangeOfLogs|Reap'    # `make test-models` searches the larger bounds

## Beside the old path

Before the log became the default, [`compare.patch`](node-log/compare.patch) sent each deliver, hold and confirm to both the log and the registry. It also kept a second record, which only the other steps wrote.
Each reap caught that record up from the sealed log, and compared it with the real one: the mark, the seq, the epoch and every id. The registry's verdict was the one that counted.

    git apply journal/node-log/compare.patch && make torpor
    VERDICTS=$PWD/verdicts go test ./test/faults -run 'Scenarios/^kill$'

| run | scenarios, one at a time | reaps that agreed | that differed | of a node with no log |
|---|---|---|---|---|
| The first | `kill`, `keepers`, `old-keepers`, `double-activation`, `crash-in-save`, `all-at-once`, `cut-node`, `old-disk`, `old-member`, `waiting-crash`, `wiped-disk`, `mix` | 88 | 3 | 5 |
| The second, with the comparison mended | `crash-in-save`, `cut-node` and `keepers`, which had one difference each | 35 | 0 | 1 |

Every scenario passed. In all three differences the second record had the right seq and epoch, with no mark and no ids, as a record has just after a reap.
Two routers can make equal reaps, and equal steps are one step, so both succeed. The later one had compared a record that the earlier had already reaped.
We inferred that from the values. The mended patch looks for that case, and met it once.
`TestEveryEndLeavesWhatItWouldWithNoLog` keeps the comparison, on random steps.

## Choices

| question | options | choice |
|---|---|---|
| What tells unsaved work from a saved sleeper? | We specified a hold for each epoch, another before each commit, and a verdict from both the seq and the epoch. Or the commit goes on writing the mark, and an entry names the head that it was made under. | The second. An entry counts until the next commit, just as the record's mark does. The node's steps did not change, and there is one rule in place of four. |
| How does a node learn of a reap that came before a change of logs? | It reads every held record at each change. Or it checks the old log once more, and only if that fails does each actor's next step read its record. | The second. A change from a sound log reads nothing. |
| When does a node change logs? | Every minute, or when the log has grown. | By size, so an idle node does nothing. |
| How does a DELETE fence the holder? | It seals the log, which holds up all of that node's actors. Or the holder ends the incarnation first, which is a rollback if the deletion then fails. Or it deletes first, and output escapes meanwhile. Or it warns the holder. | The warning. It only sends that actor's confirms to the registry, so it does no harm if no deletion follows. The holder's own ends use the same flag. |
| Where do thousands of undone ids go? | In a pack that the record names, or in the registry's own keys, in pages of 1,000 before the step. | Pages. No format changes, and a reap needs no room in the store. |
| When is a dead node's log freed? | After a reap of each of its actors, but no index lists those, and a node that had only stalled would lose them all. Or its entries are moved to the records. | The second, which is the code of the fallback. The holder must then accept a record that has caught up behind its back. |
| Where is a keeper? | At the address in the log key, or at the one that the registry now has for its name. | By name, and the key has no addresses. A copy of a cluster would otherwise seal the original's logs. |
| What encrypts the entries? | A key from the secret, one from the data key, or a random one in the log key. | The random one. It outlasts a change of the secret, and a member has no data key. |
| When does a rebuild seal? | Before it changes the registry, or after it has ended the old generation. | After. A live node would otherwise take a new log at once. The price is that a rebuild which lacks a proof has already emptied the registry, and must be run again. |

## Old disks

The prototype's seal took any three keepers that knew the log. Let A, B and C have an entry, which D has missed. A and B get old disks, and C is out of reach.
A, B and D then agree that the entry never existed, and its request can be delivered twice. With no log, the registry would still have that id. The model finds this case.

| option | result |
|---|---|
| The heartbeat's rule alone. | It narrows the case to disks that are less than a heartbeat old, and does not close it. It stays, because it is all that exposes a machine that is put back with its memory. |
| After restarts, hear all four. | It survives two old disks, and not three. The design with no log survives three, while the registry is sound. It is the rule for a rebuild, where the registry is not. |
| Trust only keepers that have lasted. | It survives any number of old disks. But after a power cut nobody has lasted, and every held actor waits. |
| Count a rollback whenever there is no proof. | It keeps promise 1, but not promise 4. Every saved sleeper would count a rollback after a power cut. |
| Keep a copy on the node's own disk. | That disk is often a keeper's too, and a lost machine takes it along. Not modelled. |
| Keepers that have lasted, and anchors only where one power cut can strike them all. | We specified this first. A cluster of three zones then needs an operator after a power cut of all three, and can forget an id if one machine is put back with its memory and a second in any way. |
| **Anchors for every log.** | Chosen. It needs no operator, and there is one kind of log. But every request of the cluster reaches the three members' machines. |

No rule that reads only the keepers can do better. Take a power cut just before an append. Then take one just after it, with the three disks put back by an instant. Every disk is the same in both cases.
So a seal either waits in both or forgets in one, unless the entry is also on a disk of another kind. With no log, ids are on two kinds, the registry's and the store's. Anchors keep it so.

## What it costs

These are from `BenchmarkReap`, with all processes in one, on a disk in RAM, at a load of about 40. Each is the mean of two runs, and includes the seal.

| the dead node had | time to reap it all |
|---|---|
| One actor, with 10 unsaved requests | 7 ms |
| 256 actors, with 100 each | 282 ms |
| One actor, with 50,000 | 951 ms |

- So an actor that takes more than about 3,000 requests a second misses the goal of 1 s after its node is killed. Many ids in one key would mend that.
- `GET` asks the holder for the epoch. If that is silent and still has its lease, `GET` shows the record's, which may be lower than that of an answer.
- If two of a log's keepers freeze at once, the node's requests wait until its writer has given them up, which takes about 4 s.
- A rebuild from a copy of the store that lacks a named log needs `--accept-loss`. A cluster that was stopped cleanly names none.

## The models

[`log_change.pml`](../test/model/log_change.pml) has the change of logs, the fallback, DELETE, the dissolution and the rebuild.
[`log_record.pml`](../test/model/log_record.pml) has the order, the verdict and the sleeper. Each `NO_` name in them takes out one rule, and breaks a promise in the suite.
[`test/planted/log_bugs.go`](../test/planted/log_bugs.go) does the same to the code.

| model | setting | states | where it holds |
|---|---|---|---|
| `log_change.pml` | One id, and one change. | 914,491 | The suite. |
| `log_change.pml` | Two ids, and two changes. | 52,983,762 | `make test-models` |
| `log_change.pml` | One id, and three changes. | 61,796,352 | `make test-models` |
| `log_record.pml` | Two incarnations, three entries and one cut. | 180,774 | The suite. |
| `log_record.pml` | Two incarnations, four entries and two cuts. | 7,052,459 | `make test-models` |

The dissolution and the warning made `log_change.pml` thirteen times as large. Before them it held for two ids with two changes, in 2,864,373 states. Its large searches now take 7 and 8 minutes.

The models leave out deadlines, and so promise 5. They have one actor, and no nonce. Each takes the others' results as given, and the catalog to be right.

## What we got wrong

- **A dissolution must not outlast its registry.** It read that an actor had been deleted, and so moved none of its ids. The registry was then put back, and the log was freed.
  The model found that in the code as we first built it. A client now gives up if it has lost touch meanwhile.
- **Keepers take room.** `full-small-machine` failed in its first run with the log, at a load of 300: the store stayed full after the deletions. Seven keepers had 28 MiB of that disk, which has about 70 to spare.
  With 7 MiB it passed, in one run at a load of 50. So we have not told the room from the load.

The model found the next one too, before anything was built. The others came up while we wrote it.

- **The fallback must wait for the catalog twice.** A registry that was put back lost the ids of step 2. The node then wrote "no log", and the only other copy was freed.
- **One length in the heartbeat is not enough.** A slow keeper can have that length while two that were put back make up the three. Each keeper is held to its own.
- **A hold covers one epoch.** So we thought, since a log cannot take an entry back. It covers one head: see the first choice above.
- **An entry's epoch is not always its work's.** A request can be appended before a cut, and reach the guest after it. So a commit leaves the mark if any request is beyond its cut.
- **"No log" must be compared too.** A reaper that has found no log can otherwise end an incarnation whose node has just taken one.
