# Models of the catalog, and a catalog with terms

2027-01-08. Status: the first part models the catalog that is in use. The second is a design that is modelled, and not yet built. Its search with five servers has not been finished.

[The catalog](catalog.md) has seven mechanisms that each ask whether a writer may go on, and had no model. The models show that each of the seven is needed today.
If the store refuses a stale writer itself, a takeover, a restart and a rebuild are each a new term, and all seven can go, but for the migration.
The catalog then lives on five named servers, and no other server can stop it.

    go test ./test/model -run 'Catalog|StaleWriter'    # `make test-models` searches the larger bounds

## Invariants

1. **What was confirmed is kept.** A rebuild at any moment gets every change that has been reported.
2. **There is one history.** A rebuild gets a state that some registry really had, and never a mixture of two.
3. **No pack goes, and no checkpoint is reported, before three servers have the step.**
4. **Other changes are confirmed while two servers answer,** in a cluster of three or four.

## Today's catalog

The store takes a put from anybody. So each writer looks afterwards for signs that it was replaced, and each reader works out which objects to ignore.
The names are the planted bugs, each without its `NO_`.

| mechanism | where it is needed | without it | invariant | planted bug |
|---|---|---|---|---|
| 1. Eras | A cluster's registry is put back, or copied. | A frozen writer's segment of the lost history arrives late, and hides a confirmed one. | 1, 2 | `ERAS`, `MARKER`, `IGNORING_EARLIER_ERAS` |
| 2. A lone node's tenure | A lone node on a bucket is copied. | Both pass the check, and both confirm. | 1, 2 | `LONE_TENURE`, `CHECK_AFTER_THE_TENURE`, `SNAPSHOT_WITH_THE_TENURE` |
| 3. A cluster's tenure | A cluster on a folder or a bucket is copied. | Both pass the check, and both confirm. | 1, 2 | `SHARED_TENURE` |
| 4. Notices | A cluster on a folder or a bucket is copied. | A frozen writer's snapshot arrives late, and hides what the copy has confirmed. | 1, 2 | `NOTICE` |
| 5. Closures | A rebuild, while the old registry runs. | The old writer confirms what the rebuild has not read. | 1 | `CLOSURE`, `LAST_LOOK` |
| 6. Bids | Two rebuilds at once. | They share a generation, and both confirm. | 1, 2 | `BID` |
| 7. Interim segments | Only two servers answer. | Nothing is confirmed. With one mark for both kinds, garbage goes on two copies. | 4, 3 | `INTERIM`, `SECOND_MARK` |
| Claims, the mark and the check | A registry is put back. | It goes on from before a confirmed change. | 1, 2 | `CHECK`, `CHECK_AFTER_LOSING_TOUCH` |
| Hearing most servers, or all | A server has an old disk. | The check sees no copy of the catalog's end. | 1 | `HEARING_MOST`, `HEARING_ALL` |

The models found no fault in these rules. They confirm two limits: an old registry passes if two holders are old and the third is silent, or if one holder of an interim segment is old and the other is silent.
They leave out parts, pruning, inquiries, a store that is copied, and a cluster's snapshots on store servers. One subset test stands for all of `check.go`.

## The catalog with terms

### Goal

The catalog is one log. Its entries have indexes with no gaps, and each has its term and the hash of the one before. The store refuses an entry from any term but the latest.
So an entry that enough servers have taken is confirmed, with no look afterwards, and a reader ignores nothing.

### What each party stores

A **set** is the servers that hold the log: five, on five machines and at most two in a zone, or all of them in a cluster of three or four.

| party | what |
|---|---|
| A server of the set, on disk | The set's id and members. The highest term that has sealed it. Its copy of the log. Whether the set has **begun**, which is so once a term has sealed it. |
| A server of the set, in memory | Whether this process granted that term, which is its **session**. Whether it has taken an append since it started. If not, it is **doubted**. |
| The registry | The set, the writer, and the **mark**: the index, the hash and the revision of the last confirmed entry. A set of three or four has a second mark, for three copies. |
| An entry | Its term and index, the hash before it, and the revision that it ends at, with a random id that the registry has for that revision. Then the changes, or the name of a snapshot, or the next set. |

| servers in the set | an entry is confirmed by | a checkpoint or garbage waits for | a seal needs | or else, after restarts | or else, in a rebuild |
|---|---|---|---|---|---|
| 5 | 3 | 3 | 3 that are not doubted | any 4 | all 5 |
| 4 | 2 | 3 | 3 that are not doubted | any 3 | all 4 |
| 3 | 2 | 3 | 2 that are not doubted | any 2 | all 3 |

### A term

| step | planted bug |
|---|---|
| 1. **Seal.** The writer takes a term above any that it has seen. Each server grants it only if it is above its own, and syncs that. The writer waits a moment for slow ones, since a server that is left out needs a new term. | |
| Only after its last grant does the writer read each server's end. A server answers only within this term's session. Those answers are what the table above counts. | `READING_AFTER_THE_LAST_SEAL`, `OVERLAP`, `DOUBTING_THE_RESTARTED`, `HEARING_ALL_IN_A_REBUILD` |
| A server that does not know the set grants nothing, ever. The call that opens a set names the server's process, as for [a keeper](node-log.md). | `DOUBTING_THE_EMPTY` |
| 2. **Choose the log.** It is the copy whose last entry has the highest term, and among those the longest. | `ORDERING_BY_TERM` |
| 3. **Compare.** If the log lacks the registry's mark, the store is old, and the writer waits. | `CHECKING_THE_MARK` |
| If the registry lacks the log's last entry, the registry is old. A takeover stops. A rebuild loads the registry from the log, and leaps the counters. | `CHECKING_THE_REGISTRY` |
| 4. **Append.** The first entry of a term may be empty. An append brings a server all that it lacks, and removes what the writer's log lacks, in one step. A server takes it only from the term that it last granted. | `REFUSING_OLD_TERMS` |
| A server that has restarted takes no append until a new term has sealed it. So no disk can forget a seal. A term uses only the servers that it sealed in step 1. | `SESSIONS` |
| 5. **Confirm.** Once enough servers have an entry **of this term**, the writer raises the mark. | |
| A writer whose registry may have restarted begins a new term. | `NEW_TERM_AFTER_LOSING_TOUCH` |

A node that starts, or has lost touch, makes steps 2 and 3 on a reading with no seal. So does a writer before step 1, so that a registry which is plainly old ousts nobody.

### Replacing servers

The writer moves the log when a server is dead, empty or retired. The registry's name for the set is only where a reader starts. The log itself says where it goes on, so an old registry finds it too.

| step | planted bug |
|---|---|
| 1. Open a new set, with a copy of the log from its last snapshot. It may share servers with the old one. | `COPYING_FIRST` |
| 2. Append an entry that names the new set. It is the old set's last. | `ENTRY_FOR_THE_MOVE` |
| 3. Once that is confirmed, seal the new set, and go on there. Then name it in the registry. | |
| A writer that finds such an entry appends it again under its own term, and only then follows it. | `FOLLOWING_THE_MOVE`, `FINISHING_THE_MOVE` |
| A rebuild asks the servers for their sets, and starts at the latest that has begun. A set that has only been opened may be one that the log never moved to. | `WAITING_FOR_A_SET_TO_BEGIN` |

The old set's servers keep its last entry for good, and drop the rest. A set that has lost its quorum cannot move, and waits for its servers or for `--without`.

### A folder or a bucket

An entry's name is its index, and an append is a put that fails if the name is taken (`PUT_IF_ABSENT`). A term seals by taking the next index, with its **opening entry**.

- Opening entries are never pruned, so a frozen writer always finds its next index taken (`KEEPING_OPENINGS`).
- After its opening entry a writer lists the log, and goes on only if that entry is the last (`LISTING_AFTER_OPENING`).
- A snapshot counts only once an entry names it, on store servers too (`NAMING_SNAPSHOTS`).

### What goes, and what stays

| today | with terms |
|---|---|
| Eras, both tenures, closures and bids | They go. Each is a seal. |
| Notices, and the part that is put before a snapshot | They go. An entry names the snapshot. |
| Interim segments, and their writers | They go. The second mark stays, in a set of three or four. |
| Claims as the numbers of objects, lineages, and the look for the previous segment | They go. The index and the hash do their work. A node that waits must still prompt the writer, which needs no write. |
| Counting the mark's rises (`hearing.go`) | It goes. A server says whether it is doubted. |
| The rules about the first 8 and the first 32 servers | They go. Only the set's servers matter, and any two of five may be down. |
| The mark, and the check in both directions | They stay, as step 3. So does the check after losing touch. |
| A rebuild hears all of the set, and asks every server for a later one | It stays. A whole set can be put back to before a move. |
| The generation | It stays, as the floor of the counters. It is a key like any other. |
| `vouch.go` and `saves.go` | They stay. Each copy of a folder or a bucket grants its own terms. |
| One inquiry | It stays, so that a fresh copy does not oust a running original. Safety does not rest on it. |
| The reader of format 5, with its rule for eras | It stays, for the migration. |

### What it survives

| the registry | old disks in a set of five | today |
|---|---|---|
| is current, and the only one | Any number. | Any number. |
| is put back, or a copy runs too | One. Two can hide a confirmed entry if its third holder is silent. | One. |
| is rebuilt | Two. | Two. |

In a set of three or four, an entry with only two copies survives one old disk fewer, as an interim segment does.

**One thing gets worse.** With two of four servers down, today any running node can put an interim segment. With terms the writer goes on, but if it dies too, nobody can seal until a third server is back.
A set of five has no such case, and confirms while two of its servers are down.

### Migrating a format 5 catalog

The migration is the end of today's rebuild (`Rebuild.save`), with a log in the place of the new generation's snapshot. So the closure and the bid stay in that one function. These steps are not modelled as a whole.

1. The first node of the new version makes today's check. If the registry is old, it is rebuilt from the old catalog.
2. The node raises [the format](../docs/format.md#data-that-is-too-new) in the registry and the store. No older program starts after that.
3. It puts a closure and a bid, and takes its last look. That stops an old writer that was only frozen, and a copy that migrates at the same time.
4. It opens the first set, with a snapshot of the registry and an entry that names it. It seals the set, and names it in the registry. If the registry was current, no counter leaps and no rollback is counted.
5. Once the log has three copies, it prunes the old catalog, but for the closure.

Until a set has begun, the old catalog is the one that counts, and an interrupted migration starts again at step 1. There the check must pass over a closure that no generation and no set has followed.
There is no way back after step 2.

## The models

| model | setting | states | result |
|---|---|---|---|
| [`catalog_today.pml`](../test/model/catalog_today.pml) | Two writers and three changes, in each of five settings. | 2,950 to 55,696 | It holds, in the suite. |
| [`catalog_copies.pml`](../test/model/catalog_copies.pml) | Four servers, in each of three settings. | 4,729 to 5,708 | It holds, in the suite. |
| [`catalog_terms.pml`](../test/model/catalog_terms.pml) | Three servers, two writers, and a registry that is copied and put back. | 262,854 | It holds, in the suite. |
| `catalog_terms.pml` | Three servers, one registry, and any number of old disks. | 29,544 | It holds, in the suite. |
| `catalog_terms.pml` | Three servers, one old disk, and rebuilds. | 305,450 | It holds. |
| `catalog_terms.pml` | Five servers, one old disk, and two registries. | Over 6,177,175 | **Unfinished.** It had found nothing when we stopped it. |
| [`catalog_moves.pml`](../test/model/catalog_moves.pml) | Three writers and three sets. | 53,261 | It holds, in the suite. |
| [`catalog_bucket.pml`](../test/model/catalog_bucket.pml) | Three writers, which prune. | 55,820 | It holds, in the suite. |

**Finish `make test-models` before building on this.** No search with four or five servers has ended since the seal got its second round, so what this entry says of such sets is reasoned, and not shown.
The suite catches every planted bug but seven, which need the larger settings. Of those, `HEARING_ALL_IN_A_REBUILD` has been caught. `OVERLAP`, `DOUBTING_THE_EMPTY`, `ORDERING_BY_TERM`,
`DOUBTING_THE_RESTARTED`, `SESSIONS` and `READING_AFTER_THE_LAST_SEAL` have not been tried in the present model. Today's catalog has not been searched with three writers.

A log is a set of changes in these models, so hashes are taken to be sound, and an append is whole or absent. Each takes the others' results as given. None checks progress.

## What we got wrong

The model found the first of these. The others came up while we wrote it.

- **A seal in one round is wrong.** With five servers and one old disk, two registries both confirmed, after 851,818 states. We read the end state thus: a writer gets one grant and freezes, and a later term confirms on three servers.
  One of those forgets that term, and grants the earlier one. The first grant is out of date, but still counts towards the proof. Hence the second round.
- **Putting only where the name is free does not fence a writer once entries are pruned.** We first kept the opening entries, and thought that enough. A writer that freezes before its own opening entry
  then finds a pruned index free, and the next ones too. Hence the listing after it.
- **A term on each server's disk is not enough.** An old disk forgets it, and the stale writer gets its quorum back. Hence sessions.
- **The registry cannot be what names the servers.** The catalog exists because the registry may be old, and an old one names a set that the log has left.
