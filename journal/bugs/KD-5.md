# KD-5. A clone of a cluster's disk deleted the original's cold packs (open for an exact clone)

## How it showed

A model that tested the suspected bugs found it. It mounted a copy of the disk's image at the same path, and woke a cold actor there. The original's actor then never woke. Its other ids are KB-2 and KE-4.

## Cause

Only a node whose home is admitted deletes from the bucket. A home was made of the path, the inode and the machine's ids, and a clone of the blocks on the same machine has all of those.

## Fix

A home also has the device that holds the folder, as the kernel names it, since that name is not in the blocks. It is the disk's worldwide name, through any partitions and volumes.
A device with none is known only until the next boot, or until it is detached. A doubt thus keeps garbage, and never deletes a pack.
A home that an older release admitted takes its new number once, so an upgrade needs no step.

No program can tell a clone in which all that it can observe is the same: a virtual machine with the original's hardware UUID, and its disk's name or its RAM.
A token in the bucket that each deletion renews would show the second of the two that it is second. But by then the first has deleted packs that both name, which is [KD-7](KD-7.md).
Nor did an older release record its device. Btrfs and ZFS show no device, so there a clone that takes the original's place within one boot may get its number too.

A delay before each deletion was rejected again, since it only puts the loss off. So was the mount's id, which changes with each mount namespace. [KD-7](KD-7.md) stays open.

## Test

    go test ./internal/storage/cold ./internal/daemon/cooling -run 'Home|ExactClone'

The test of an exact clone is marked.

## Cost

If all machines are rebooted at once and no disk has a worldwide name, cold garbage stays until `torpor store claim`. The nodes warn of that. Disks with such a name were tried only through a made-up `/sys`.
