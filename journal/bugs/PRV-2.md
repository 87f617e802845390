# PRV-2. A file on a mounted bucket stayed empty if an exit had closed it

## How it showed

On an `s3fs` mount, bash's `python3 -c 'print(1234)' >/mnt/f` succeeded and left an empty file.
Once, dash's `echo kept >/mnt/k` did too, in an actor that was then paused. By reading, a save had cut its `dup2` short.

## Cause

`s3fs` uploads a file at `FUSE_FLUSH`. Linux sends that at every close, and gVisor sent none for the files that an exit closes.
A `dup2` sent one, but only `close` went on waiting for it after a save. A `close_range` was like a `dup2`, and an `execve` like an exit.

## Fix

With patch 0602, an open file remembers that it was written, and keeps its flush. An exit, a `dup2` and a `close_range` send that first, and wait for it through any stop, before they change anything.
An `execve` does so once it can no longer fail and the other threads have ended, so that no write follows the flush.
A process that has `/dev/fuse` open does not, since it might wait for itself. A fatal signal ends the wait.

## Test

    go test ./test -run TestAnExitAndADupFlushAFUSEFile

With no patch, the exit's case fails: "sent no flush". With the first form of the patch, so does that of `execve`, and that of `close_range` fails with "did not wait".
The case of `dup2` was not run without the patch. Nor was `TestWhatAPrivilegedGuestCanDo`, which has an exit close a file of a real `s3fs`.

## Cost

A guest that has written no FUSE file pays one atomic load at each of the four. A `dup2` or a `close_range` of a written FUSE file sends two flushes.

## A wrong guess

We thought that an exit would miss a written file behind an overlay. There is no such file: an overlay writes only to its upper layer, and gVisor refuses FUSE as one, with `EINVAL`.
The case `is_no_upper_layer` fails if that changes.

## What is left

By reading, a process that has `/dev/fuse` open still sends no flush at an exit or an `execve`, even for a file on another server's mount. A save can cut the flush of its `close_range` short.
