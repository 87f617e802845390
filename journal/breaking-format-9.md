# Trying to break format 9's store, backups and catalog

2027-01-10. Status: a record.

A model that wrote none of it read the changes to backups, exports, repair, the cold tier and the catalog's checks, judged their changed tests, and tried them on real clusters.
It found five faults, and mended each with a test that failed first. One sentence of the failure model promised too much.

    sudo make test TESTS="-run 'WithNoTag|OtherHistory|UndoneIDs|StartsAgainTakes|ADrillsBackups' ./internal/... ./test/backup"

## What was found

| fault | how it showed | mend |
|---|---|---|
| A node that was killed and started again refused its unsaved actors for a whole lease. | A script got 503 after a restart. With a lease of 20 s, the last release answered in 0.1 s, and the new one in 20.4 s. | A start deletes the heartbeats of the node's other boots, and answers in 0.1 s again. See [KD-52](bugs/KD-52.md). |
| A registry passed against its copy's store, if that ended in a term's first snapshot. | By reading. The last release compared keys there, and that code had been deleted. | Keys are compared again for a snapshot that names no segment. See [KB-10](bugs/KB-10.md). |
| Two short copies of a pack with no tag replaced a whole one that could not be read. | Its author had named it. One flipped bit in a needle's length showed it. | The length comes from the server's index. To spare every unreadable copy would have left it unmended for good. See [KB-12](bugs/KB-12.md). |
| An export lacked undone ids if its actor was saved just after the pin. | By reading. The commit takes them out of the registry. | They are read at the pin's revision. If that has been compacted, they are read as before, since a refusal would fail sound exports. |
| `backup restore` chose a drill's backup, if the original had made none since the drill began. | By reading. That is the usual order after a nightly backup. | A summary notes that its cluster was not released. |

F6 said that one node's folder detects old disks. But a node with an old or empty folder starts, and its new era takes the claims past the others' memos. F6 now says so.

## What held

- **An upgrade from b213b34e,** with three members, four store servers and two nodes. Actors and tokens were kept.
- **`torpor ready`** passed 176 times of 176 in 50 s, beside durable requests, creations and deletions. The slowest took 0.7 s.
- **The memo** refused no sound cluster: after the upgrade, two kills of every process under load, a member's rejoin, and a rebuild. It refused a registry and a store that had both been put back, and the command that it names mended that.
- **A restore of b213b34e's backup** ended an API key, its access tokens and its preview links. Public ports stayed open. The hold outlasted a rebuild, and an expiry with about 40 s to go took 40.7 s after the release.
- **An import into a cluster with another secret** kept over 400 ids and the latest answers, also with `memory=false`, after a reboot, and after a crash.

## The changed tests

| tests | verdict |
|---|---|
| Tokens after a restore, in `test/backup` and `test/upgrade` | They follow the decided change, and check more tokens than before. |
| Expiries and timers in `internal/registry` | The earlier assertions stay, for a rebuild that accepts a loss. |
| Cold deletions, and RVW-3 | As strict. The sweep in `settle` cannot make up for the collector. |
| The two tests of repair | As strict. |
| `backups.py` | As strict, and it checks the exit status too. The checkers use only the cluster's own token after a restore. |
| CHC-7 | As strict: an answer must be right, and a good copy must be found for it. |
| KB-4, KB-7, KB-8, KB-15, KB-42, KD-16 and KD-17 | Each asserts what the failure model states. |
| NEW-522 | The story would notice sleep that is charged. The bound on a wait for a page is only the time that passed, which is all that F5 states. |
| KB-10 | It had lost the case above, and has it now. |
| `TestAnImportKeepsSpentIDsAndAnswers` | Its lease had been cut from a minute to 10 s, which hid the first fault above. It has its minute again. |

Each of these failed when its fix was taken out: the hold of a restored cluster, the end of its tokens, the prune by restore, both halves of the lock against old programs, the rows' checksums, the memo, and the collision of beats.

No test was found for a bucket that drops a write (F7), or for the losses that F8 allows. The tests near F8 check its guards.

## Left as it is

- A frozen node of format 3 beside an old member is not locked out. [Format 10 mends that](bugs/ADM-4.md).
- An actor with a damaged ledger cannot be exported, and its fork can.
- A new `torpor ready` gets 400 from a node of an earlier release.

Not tried: a real loss of power, the memo after a growth or a change of the secret, and the cold tier's beats on a real cluster.
