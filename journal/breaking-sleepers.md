# Trying to break sleepers, quotas and builds

2027-01-08. Status: a short review, by a model that wrote none of these features.

It ran two scripts once each, through the command line, on real processes and a real S3 service. They found no lost data and no wrong answer.
Of two backups that began in the same second, one failed with "the store has other bytes under that name". The other was whole. That is not mended.

    sudo unshare -n bash journal/breaking-sleepers/sleepers.sh     # or: builds.sh

## What held

| subject | what was done |
|---|---|
| the cold tier | A cold actor was snapshotted, forked, exported and rewound, and its snapshot was deleted. Its cluster grew to three nodes, and needed no claim of the bucket. |
| export and import | The files had names that are not UTF-8, a hard link, a FIFO, a hole, an attribute and a time before 1970. Files that were empty or cut short were refused, even if cut between two entries. |
| backups | One was killed, and the next went into the cold tier's own prefix. After a restore, actors were rewound and went cold again. A backup or a prune in the cluster's own store was refused. |
| quotas | Of 12 forks that raced for one place, one was made. Imports and forks beyond a quota were refused, and so were a full tenant's commands, snapshots and builds. |
| `template build` | The cache noticed a new argument, mode, link, name and empty folder, and an edit of the same size and time. An actor that had never run kept its build through a rebuild and a cleared cache. |

## Faults of the probes

- `sleepers.sh` cannot make `/w`, so its files are in the home folder, and only memory differs between an actor's states.
- It prints `WRONG` three times, though the digests agree. Once it compares one line too few, and twice the output has the notice of a restore.
- Short refusals are not printed, so we know only that those commands failed, and not why.
- A time limit ended both scripts early. So we did not see the last check of the store, an actor whose tenant had been full, or a backup onto a full disk. Neither script has a slow guest.
