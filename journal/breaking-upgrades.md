# Trying to break rolling upgrades

2027-01-10. Status: a record.

A tester who wrote none of it tried [the rolling upgrade](rolling-upgrades.md), protobuf between nodes, and three fixes of wrong answers, on clusters of four machines as processes.
No actor lost a byte. Two small bugs were found and mended: a backup across the switch had the wrong mark, and a renamed answer could push a newer one out.

    sudo make test TESTS='-run NextFormat ./test/upgrade'

## What broke

| bug | how it showed | mend |
|---|---|---|
| A backup recorded its format only as it began. It can then wait minutes for its saves, and copy a registry of the next format. | The old program took that destination for its own. Its check stalled for a minute on a manifest, and then failed. | The format is recorded again once the registry has been read. |
| After a failed save, [a kept answer is renamed](bugs/CHC-8.md). If 64 others had come meanwhile, that brought it back as the newest. | By reading. A repeat of the 64th last request would get `already_ran`. | An answer that the ledger has dropped is not renamed. |
| The changelog had five of this release's changes under the last release. | By reading. | They are moved. |

## What held

Each step was followed by a digest of every actor's memory and files, through different routers. "New" is this tree with the format raised by one.

| tried | result |
|---|---|
| Stop four machines of format 9, and start them at format 10, as the changelog says | Whole, with no rollback. A durable answer from before was replayed with its checkpoint. |
| A path, a query, a header and a request id that are not UTF-8, and an empty header, through each router | Answered and replayed, with the id unchanged. |
| A request of 30 MiB, and an answer of 20 MiB, through each router | Whole. |
| A backup by the new program halfway, checked by the old one | Accepted. |
| A rebuild of the registry by the new program before the switch, and then an undo of one machine | The format stayed, and the old machine served. |
| `finish` with a machine undone, a store server down, a member frozen, or a node stopped | Refused each time, with the name. |
| A member and a store server killed just after the raise, before their folders were marked, and started with the old program | Both served, and `torpor status` named them. With another member killed, and then another server, saves went on. |
| A backup by the old program across the switch | It fails. Its message says that the registry was replaced, which misleads, so the manual now mentions the case. |
| After the switch: a backup, a restore and a rebuild | The new program makes each. The old one refuses that backup, and the rebuild. |

## The tests that were changed

| test | verdict |
|---|---|
| The checker's rule for orderly restarts | As strict. No earlier scenario that has the rule kills a node. What it excuses at a kill is still judged by every rule of the scenario `kill`. |
| `TestMessagesMatchTheirVersion` | It allows new fields on purpose, and `TestEveryFieldTravels` covers the Go types. But it had stopped pinning the lengths of arrays, and a node refuses any other length. That is restored. |
| The planted bugs in `awaitDurable` and `awaitComplete` | As strict: they skip the same waits. |
| The catalog's tests of another history, and the script of the frozen node | Only moved into helpers, and each has gained a case. |
| The lint passes over `*.pb.go` | Right, since one generated file has that name. |

## Can the rolling test fail by chance?

It passed three runs of three, in 277, 316 and 251 s, on three cores of a machine that ran the whole suite. The first two shared those cores with other clusters, at a load of over 100.
In the two histories that I read, no connection broke, and no request timed out.
Its tightest limit is the 2 s in which each process must say its format. The queue gives it a scenario's cores.

Its slowest requests, of 9 s, wait behind moves that take their whole 10 s. Three came at the same points of both histories, and the scenario `rolling` has such moves under format 9 too. So they are not the upgrade's.

## Only read

- The check of a catalog's snapshot reads the registry at a past revision. If the catalog has stalled until that was compacted, and still ends in a snapshot that names no segment, a sound store is refused. That errs on the safe side.
- A restore by a program of format N+1 marks its new store and folder as N, whatever the backup has. The registry has the true format, and the first node mends the store's mark.
- The fingerprint of a visitor, and the lock against a frozen node of format 3, showed nothing.

I did not try a bucket, the cold tier or an export during a roll, the package under systemd, or a feature that is gated, since there is none.
