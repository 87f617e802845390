# Volumes that several actors mount

2027-01-08. Status: never built.

E2B has volumes, and Torpor answers 501. We mounted one folder in two actors, with rclone's FUSE client inside each and a WebDAV server outside. Each saw the other's files, also after a pause that dropped every cache.
But locks did not hold between them, and a failed overwrite left an empty file. A volume that keeps Torpor's promises needs a file server of its own, so there is none.
There is no script. With a template that has `rclone` and `fuse3`, and may reach the server:

    torpor actor exec ID -- unshare -Urm rclone mount :webdav: /mnt --webdav-url URL --dir-cache-time 0s

## What the attempt showed

| step | result |
|---|---|
| A mount in the guest's first namespace | `Operation not permitted`. Under `unshare -Urm` it works, but only commands that enter that namespace see it, and the guest agent's calls on files do not |
| One actor writes, and the other reads | The new file is there |
| The reader is paused with `drop`, and the other writes | It reads the new file after its wake |
| Both take `flock` on one file | **Both get it** |
| An overwrite of a file that the writer's own actor has open | It failed with `EPERM`, and **the file was left empty** |
| 50 small files | 4.5 s, at a load of 160 |

## What stops a volume of our own

- **An actor's disk is an ext4 image with one writer.** Two kernels cannot mount it, and the actors may be on different nodes.
- **A checkpoint is of one actor.** After a rollback, its memory would be older than the shared files, which another actor may have built on. Either the volume is outside promise 1, as a database is, or all its actors roll back together.
- **A fenced actor must not write.** Writes through the guest's network pass the gate, as in this attempt. Those through a mount of the node's would not.
- **Open files and locks** would have to last through a sleep of weeks, or break for a guest that was promised to wake intact.

The design that fits is a volume that is itself an actor, with a file server that the others reach through their gates, and locks that are leases. That needs traffic between actors, and a mount that the guest agent makes.
Data that is only read needs none of this: put it in a template, whose pages all its actors share.
