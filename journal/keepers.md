# Keepers: the log's disk, its wire and its hosts

2027-01-08. Status: in use.

[A node's log](node-log.md) has seven copies, so a request costs seven appends and seven checks, and every store server and member has one more job.
Each copy belongs to the connection that opened it, a keeper writes to two files that are filled ahead, and it shares its host's process and port.
An append takes 0.8 ms and a check 0.26 ms, and operators have no new process, port or flag. [small-requests](small-requests.md) has what requests gained.

    go test ./internal/nodelog -run '^$' -bench Log    # TMPDIR chooses the disk
    go test ./test/keepers ./test/model -run 'Keep|TestASeal'

## A copy is a connection

The first design gave each append an index, named the keeper's process in the call that opens a log, and doubted a keeper that had less than it once acknowledged.
A TLS connection gives all three. Its bytes come in order, it cannot be replayed to another process, and a keeper that is put back with its memory is out of step with it.
So only the connection that opened a copy can write or check it, and the copy is sealed when that ends. A copy that fails is never mended: the node takes a new log.

The other option was one connection for each pair of processes, with log ids in its messages and a resend after a break. It saves seven handshakes at each change of logs, and needs all those rules. We did not build it.

A copy has one append and one check in flight, and what comes meanwhile goes in its next message. That is the group commit, and it is also all the flow control.
A frozen keeper is sent nothing more, and a small message always fits its socket, so the caller writes it with no goroutine between. The writer keeps the whole log, which has 64 MiB at most.

The node takes a new log when a copy leaves a check unanswered for 0.8 s, or for 2 s an append that another copy has synced. At first we compared that append with the quorum.
A hung disk that the quorum needed was then never noticed, since its keeper still answered checks. If all disks are slow together, a new log would not help, and none is taken.

## The disk

A keeper has its logs in RAM, up to 256 MiB, so a check and a seal touch no disk. One file begins with a snapshot of all logs, and gets a block for each batch. When it is nearly full, the next snapshot goes to the other.

| option | result |
|---|---|
| A file for each log. | An anchor would sync once for each node, and not once for all. |
| A ring of segments. | One idle node pins a segment for ever, so it needs compaction, and compaction needs room on a full disk. |
| **Two files that take turns.** | Chosen. The snapshot is the compaction, and its room is always there. Each keeper takes it at a random point, so a quorum hides its time. |

A synced write of 150 bytes took this much processor time, on ext4 on a busy machine: 96 µs at the end of a growing file, 68 in space from `fallocate`, 60 to 76 over zeros, and 68 with `O_DIRECT`.
The waits were 0.5 to 0.8 ms, and too noisy to rank. We write zeros, because only then does a sync not wait for the file system's journal. `O_DIRECT` gained nothing.

- **The files began at 2 MiB each.** Seven keepers then took 28 MiB of a small machine's one disk, and `full-small-machine` could not empty its store. They now begin at 512 KiB, and grow to four times their snapshot.
- **A failed write does not end the keeper,** as we first meant it to, since that would leave a live store server with none. It ends the copies that it was for. The next write is a whole snapshot, in the other file, so no sync is ever tried again.
- **Damage makes a keeper forget all its logs.** Damage to the very last block looks like a torn write. The keeper is then like one with an old disk, which a seal allows for.

## The hosts

| option for a store server | result |
|---|---|
| In `torpor store announce`, its second process. | It needs a fifth port, and goes on while the server is frozen. So a fault test would not strike it. |
| **Linked into SeaweedFS,** by a patch of 30 lines. | Chosen. TLS tells its connections from the others by the protocol's name. A change to the keeper links `bin/weed` again, which takes up to a minute. |

An anchor shares its member's port in the same way. A member that finds its disk old also empties its anchor.

A lone node runs its keeper in its store's folder. A rebuild may supersede that node while it is frozen, and could not seal a keeper that is in the frozen process.
So a keeper that starts there deletes a file of the one before, which looks for that file at each check, and before and after each write.

## The proofs

The first design had one proof for a reap: three keepers and two anchors are witnesses. It was safe, but it waited in two cases in which a cluster without logs goes on.

| case | the proof that was added |
|---|---|
| Two store servers are down. | Two keepers will do if two anchors have never restarted. The third keeper only guards against anchors with old disks. |
| Two store disks are old or empty. The reap would have waited for ever. | Once all seven have answered, the witnesses of one kind will do. No disk anywhere has more. |

The first of these forgets an id if a member is put back together with its memory, a store disk is put back too, and the other holders are silent. A cluster without logs does not wait for silent servers then either, since its members seem to have lasted.

Anchors made two rules needless. No keeper need have lasted, and no empty entry comes before a heartbeat. So an idle node writes nothing.
A log is opened only on places that answer, so it may have three keepers or two anchors. Appends then need them all, and a seal needs one fewer.

| `log_seal.pml`, with four keepers and three anchors unless it says otherwise | states |
|---|---|
| Any disks are lost. All keepers are put back, or else all anchors and one keeper. | 156,797 |
| The same faults, with two anchors. | 56,661 |
| The same faults, with three keepers. | 71,171 |
| Those faults, and any old disks once a heartbeat has had all that was acknowledged. | 411,363 |
| With the proof by anchors that have lasted. | 166,504 |
| With the proof for which all must answer. A lost disk counts as one that was put back. | 45,402 |
| A rebuild, with one anchor, and two old or empty store disks. | 1,424 |
| The faults of the first row, with two entries. | 4,889,556 |
| Those faults, with three entries, three keepers and two anchors. | 2,983,717 |
| Those faults, with two entries and one anchor. Any copy may also go back to before a heartbeat. | 12,493,077 |

Each added proof was searched beside the first, and not beside the other. The model has no keeper that `--without` excuses.

## What it costs

These are the ranges of three runs, on a quiet virtual machine of 32 cores. The writer and all seven keepers are in one process, on one disk.

| callers | an append: time for each | processor time | a check: time for each | processor time |
|---|---|---|---|---|
| 1 | 760-810 µs | 1,700-1,810 µs | 250-280 µs | 830-960 µs |
| 16 | 74-89 µs | 210-260 µs | 26-28 µs | 140-150 µs |
| 256 | 9-13 µs | 34-45 µs | 3.8-4.6 µs | 25-29 µs |

**The floor** of an append is one round trip and one sync. The code makes one write to each socket, one to each disk and one for each answer, so it has no call to spare.
What is left is the waking of threads. Held to four cores, a lone check took 133 µs of processor time, and not 900: on this machine it is dear to wake an idle core.
In a real cluster at 1,000 requests a second, the store servers and the members together took 3.2 ms for each, of 12.5 ms in all.

A check could go to only five of the seven, with the others asked after a delay. That saves a seventh of the messages, and makes one slow keeper felt. We did not build it.
