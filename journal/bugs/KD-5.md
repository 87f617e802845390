# KD-5. A clone of a cluster's disk deleted the original's cold packs

## How it showed

A model that tested the suspected bugs found it. It mounted a copy of the disk's image at the same path, and woke a cold actor there. The original's actor then never woke. Its other ids are KB-2 and KE-4.

## Cause

Only a node whose home is admitted deletes from the bucket. A home was made of the path, the inode and the machine's ids, and a clone of the blocks on the same machine has all of those.

## Fix

A home also has the device that holds the folder, as the kernel names it, since that name is not in the blocks. It is the disk's worldwide name, through any partitions and volumes.
A device with none is known only until the next boot, or until it is detached. A doubt thus keeps garbage, and never deletes a pack.
A home that an older release admitted takes its new number once, so an upgrade needs no step.

No program can tell a clone in which all that it can observe is the same. Two things together deal with that one, and each had been rejected alone.
A token in the bucket shows the second of the two that it is second, but too late. A delay only puts the loss off. With both, the token shows the clone within the delay.

- **Beats.** Each start, and each hour, puts the next numbered object with `If-None-Match` and random contents that the registry has first. Two clones collide, and the loser puts a claim that stops both.
- **A week's grace,** counted by those beats. So no wall clock can shorten it, starts count for nothing, and 168 beats have shown no rival before any pack goes.

The design had the sweep alone find and delete dead packs, after 7 days and 14 sweeps. Two parts of it did not survive:

| part | what was wrong | in its place |
|---|---|---|
| Only the sweep judges. | Its detector spares every pack from before a rebuild, since the catalog may have missed a head. Only the collector knows that those were dropped, so they would have stayed for good. | The collector leaves a tombstone for each pack. The sweep asks only whether this cluster still names the pack, since the tombstone may be a clone's. |
| It counts sweeps. | A node swept 12 hours after its start, so one that is restarted daily would never have freed anything. | Hours are counted in the registry, and a sweep follows each twelfth. |

Tombstones in the registry were rejected for their number: a week of garbage of millions of actors. The mount's id was rejected as a name of a disk, since it changes with each mount namespace.

## Test

    go test ./internal/storage/cold ./internal/service/cooling -run 'Home|Clone|ARebuiltRegistry'

## Cost

If all machines are rebooted at once and no disk has a worldwide name, cold garbage stays until `torpor store claim`. The nodes warn of that. Disks with such a name were tried only through a made-up `/sys`.

Cold garbage stays for a week. Each dead pack costs a put, and a read in each of 14 sweeps. A cluster with a cold tier writes its catalog once an hour even when idle.
