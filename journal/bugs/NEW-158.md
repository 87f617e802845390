# NEW-158. A killed sandbox that waited for a template's folder stayed in RAM while the store was away

## How it showed

The audit's inventory found it, and called it G11. A process that looked a name up in a template's shared mount could not die until the read of that folder ended.
If other actors used the mount, that was when the store was back. No answer was wrong, and nothing was lost.

## Cause

The host waits for a block of metadata uninterruptibly, and the loop device does not say whose read it is. To fail any read could give a living guest an I/O error.

## Fix

The node cannot tell whose a read is, but it can tell what the read is for. It learns that from the inodes that the kernel reads (`internal/sandbox/volume/lookups.go`).

- Inodes, folders, symlinks and attributes are read only to open a file, and a sentry that cannot open the template's copy opens its own.
  So for 30 s after a guest has left the mount, such a read fails once it has waited for 3 s. No guest sees that, and the mount stays in use.
- A regular file's extent tree is read along with its data, so that read must not fail. The node loads the tree with the inode, and keeps it.
- The host's wait for a file's data already ends at a kill.

We rejected two other ways. To move the other guests off the mount would make them wait for the store too, for their own copies of its files.
To free the dead guest's pages early needs all of its host processes gone first.

## Test

    go test ./internal/sandbox/volume/templatemount -run 'TestAKilledUserCanDie|TestKilledUsersDie'

## Cost

A file whose open is failed in this way is not shared by that guest until its next wake, and the host's kernel logs an error of ext4.
A mount keeps 4 KiB for each file of more than four extents whose inode it has read. It stops at 16 MiB, and a killed reader of any further such file still waits for the store.
Blocks that the node reads ahead may not be of a kind that can be failed. But it asks for those only once it has loaded them, so they seldom wait for the store.
A damaged tree now ends the sharing of its template when its inode's block is read, and not only when its file is.

## Review

By reading, the sentry takes any error of an open of the template's copy for a reason to use its own, and no file's data is in an inode, since the images lack `inline_data`.
The tests passed five runs. It was not tried on a cluster.
