# PRV-2. A file on a mounted bucket stayed empty if an exit had closed it

## How it showed

On an `s3fs` mount, bash's `python3 -c 'print(1234)' >/mnt/f` succeeded and left an empty file.
Once, dash's `echo kept >/mnt/k` did too, in an actor that was then paused. By reading, a save had cut its `dup2` short.

## Cause

`s3fs` uploads a file at `FUSE_FLUSH`. Linux sends that at every close, and gVisor sent none for the files that an exit closes.
A `dup2` sent one, but only `close` went on waiting for it after a save.

## Fix

With patch 0602, an open file remembers that it was written, and keeps its flush. An exit and a `dup2` send that first, and wait for it through any stop, before they change anything.
A process that has `/dev/fuse` open does not, since it might wait for itself. A fatal signal ends the wait.

## Test

    go test ./test -run TestAnExitAndADupFlushAFUSEFile

`TestWhatAPrivilegedGuestCanDo` also has an exit close a file of a real `s3fs`. Neither was run without the patch: the loss was seen by hand.

## Cost

A guest that has no FUSE files pays one atomic load at an exit and at a `dup2`. A `dup2` over a written FUSE file sends two flushes.

## What is left

By reading, an `execve` still sends no flush for a file that it closes, nor does an exit for one behind an overlay. A save can cut the flush of a `close_range` short.
