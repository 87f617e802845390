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
A fatal signal ends the wait.

## Test

    go test ./test -run TestAnExitAndADupFlushAFUSEFile

With no patch, the exit's case fails: "sent no flush". With the first form of the patch, so does that of `execve`, and that of `close_range` fails with "did not wait".
The case of `dup2` was not run without the patch. Nor was `TestWhatAPrivilegedGuestCanDo`, which has an exit close a file of a real `s3fs`.

## Cost

A guest that has written no FUSE file pays one atomic load at each of the four. A `dup2` or a `close_range` of a written FUSE file sends two flushes.

## A wrong guess

We thought that an exit would miss a written file behind an overlay. There is no such file: an overlay writes only to its upper layer, and gVisor refuses FUSE as one, with `EINVAL`.
The case `is_no_upper_layer` fails if that changes.

## A process that has `/dev/fuse` open

The first fix sent no flush for such a process, even to another server, since it might wait for itself. So a child that had merely inherited the device lost its file.
With patch 0670, an exit or an `execve` closes its devices first. If no other process has one, the connection ends, and with it the wait. Otherwise the other process answers.
To count the holders would not do: two that exit at once would each wait for the other.

A device that outlasts an `execve`, or that is in the range of a `close_range`, may be its connection's only one. Its files get their flush, but that early wait is left out.

    go test ./test -run TestAProcessThatHasDevFuseOpenFlushesItsFUSEFiles

Without the patch, the cases whose names begin with `holder` fail. `only_server_ends` shows that nothing hangs.
