# Trying to break backups, rewinds and exports

2027-01-08. Status: in use.

A model that had not written this code used it as an operator would, on real processes, and compared every actor with a simple model.
Two runs found no lost data, wrong answer or leaked pack. Reading found one way in which a prune could delete the last whole backup, which is mended.

    sudo unshare -n sh -c 'ip link set lo up; python3 journal/breaking-backups/churn.py 2'
    go test ./test/backup -run TestAPruneKeeps

## What was tried

[churn.py](breaking-backups/churn.py) plays about 95 random steps on at most four actors: writes, snapshots, rewinds, rewinds that race the snapshot's deletion, forks, clones, exports with imports, and deletions.
The collector, the scrubber and the punching of holes run with hardly a rest. After each of these stages, every actor is dropped from its node and read back, and the store is checked:

1. One node, and then its growth to three.
2. A node is killed within 200 ms of the start of its actor's rewind.
3. Four backups while the steps go on, each followed by a prune to one, and a check.
4. A restore. Each actor must be in a state that it had during the last backup. Actors are rewound to snapshots from before the restore, and the restored cluster is backed up into the same folder.

Seed 1, with fewer rewinds in the mix, and seed 2 both passed. After the second, everything was deleted, and no pack was left 20 s later.
Only the first had a snapshot left to rewind to after the restore. We did not try buckets, the cold tier, exports of files, or a backup, restore or growth that is killed.

## What was found

`prune --keep 1` counted the newest backup as whole although one of its packs had gone from the destination, and deleted the older one that was whole.
A prune lists the destination anyway, so it now counts only backups whose packs are all there. It still does not read them, so only `check` finds rot.
