# Backups of a running cluster

2027-01-08. Status: in use.

A slow `tar` of a running store lost a busy actor whole, in 2 runs of 2, and a restore told every actor that "requests 3-1000000000000" were undone.
A backup now reads the catalog at one revision and copies the sealed packs, while the collector waits for just the actors that it has not copied yet.
A restore keeps what is known to be lost apart from what may have come later. The same code lets one node grow into several.

    go test ./test/backup -run 'Backup|Restore|Grows'

## Keeping the packs still

Only the last option was built.

| option | why not |
|---|---|
| Try an actor again if its packs have gone | The backup is of no one instant, so forks, pins and deletions disagree. [An earlier backup](forks.md#restoring-from-a-backup-replaced) had such cases. A large, busy actor may never finish. |
| Pin every head | It is a step of each of 2,000,000 records, twice. |
| Stop the collector until the end | A first backup takes hours, and the store must hold all that is written meanwhile. |
| A guard that has a revision, which the backup raises | Packs that were ever lent still wait for the end, since their notes do not say who shares them. |

Each second the backup reads the collector's notes, copies the checkpoints of their owners, and raises the guard past them. No clock makes a backup right: if the guard runs out, the backup fails.

Heads alone would lack up to 10 s of answers, which surprises anybody who writes a file and then makes a backup. Records lag the nodes' logs, so they cannot say who has unsaved work.
So the command runs a router of its own, and sends each held actor a fork that makes nothing.

## What a restore can say

We looked for a way to leave an idle actor's count of rollbacks alone, and there is none: the original may have served it a moment after the backup.
So the count always rises, and the open range has moved from `lost` to `restores`. A client that reads only `lost` still sees the count rise.

A rebuild's leap was not enough either. Two restores of one backup would both give 10¹², and a client of the first would not notice the second.
We first added the backup's age to one generation. But an original that was rebuilt twice after its backup was then ahead: the count fell, and `Undid` missed undone requests.
So a restore skips 64 generations beyond every backup in the destination, and one for each week since, and adds the time within the week.
A note of each restore in the destination would also cover a restored cluster's own rebuilds. But nightly drills would then use up the 8,190 generations in months.

## No call in the API

An admin's token would then have a node write to any path as root, or send the whole store to any host. And a restore has no cluster to call. So backups go by the secret, as `store check` does.

## Growth

A backup and a restore would do, but count a rollback. A node that has stopped in order leaves no log, so its catalog is known to be whole, and the rebuild then raises only the fences.

## Figures

In one run at 42472fa6, on 32 cores, a first backup under `packed` copied 433 checkpoints and 15 GiB in 81.5 s. The default `--rate` was what bounded it.

**We have no p99 of `packed` during a backup,** so that default is a judgement. The first try filled its disk with the restore, before it printed the latencies.
The second passed its limit of 540 s on a host that was short of processors, and we did not learn where it was.

    unshare -n python3 journal/backups/under_load.py 200MiB packed --workers 2 --scale 0.25 --duration 90s

With `thrash` at 3 nodes and 12 actors, that script restored every actor, none older than the backup's start. It has not run at full size.

## Why a run may have passed its limit

A backup cannot fall behind for ever, since it copies the packs of one revision. Under `packed` with 81 actors, on a shared machine, a first one took 34 s for 2.9 GiB, and the next under 1 s.
That benchmark spent about 80 s before and after its load. The run that timed out had 360 s of load, and then a restore and a check of 15 GiB, which by themselves come to about its limit.
Its script could also rest past the load's end, and kept two backups on a disk that had already proved too small for as much. We mended both, but the cause is not proved.

Reading found four faults in `create`, which are mended. Only the first has a test.

- Each node's saves went two at a time, and each may wait a minute for a guest's response. So 100 such guests took 50 minutes. The waits now overlap, and take 85 s. A node whose store is slow may then be asked for four saves a second.
- The wait for a save that had begun, and that for the catalog, had no end.
- The guard was first renewed after the registry had been copied. A backup that needed over a minute for that always failed.
- The progress showed only "0 B" while actors were saved.

## Not done

- Nobody has run `go test ./test/backup -run NONE -bench Commands -benchtime 1x`, which times rewinds, backups, exports and imports.
- The list of packs is in RAM, and each backup reads every manifest from the destination. At 2,000,000 large actors that is about 28 GB and as many small reads, in one process. We have not run that.
- A destination keeps every sandbox build that it was ever given, at 13 MB each.
- There is no restore of one actor. Restore into a spare folder, and export it from there.
