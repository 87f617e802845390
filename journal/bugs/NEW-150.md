# NEW-150. A wait to open a FIFO did not last through a save, and a ctime moved by itself

## How it showed

The audit's inventory called it G7. Its third part, the attributes of a deleted folder, ended with [SBX-13](SBX-13.md).

- A process that waited to open a FIFO let go of it at each save, so a writer that did not block could get `ENXIO`.
  If the FIFO had been renamed or deleted meanwhile, the waiter got `ENOENT`, or made a plain file.
- When one of a file's names had been deleted while in use, the ctime under its other names moved when that use ended.

## Cause

A save made `open` start again from its path. And a deleted file in use has a hidden link, whose removal changes the ctime.

## Fix

With patch 0184 the call keeps its end of the FIFO through the stop, and then only goes on waiting.
With patch 0185 a hidden link stays while its file has other names, and goes with the next of those that is removed.
A reboot removes such links, and so does a full disk that has no room for a new one. The ctime still moves then.

## Test

    go test ./test/files -run 'TestStories/(moved_fifos|other_names)'

## Cost

Each hidden link that stays takes an entry of a folder, and a few bytes of each checkpoint. While a guest has any hidden link, to delete a file that is not cached takes one more `statx`.

## Review

It held. Two new stories pass: `deleted_fifos` waits on FIFOs that are deleted, on the volume and in a tmpfs, and kills a waiter after its wakes. `watched_last_name` watches a file that has an idle link.
A reading of the references and of the order of locks found nothing.
