# NEW-153. A save changed the results of reads, writes and closes on a FUSE server in the guest

## How it showed

The audit's inventory called it G5, and [SBX-13](SBX-13.md) left this much of it. With a server that was slow during a save, a `pwrite` of several requests came back short,
and a read sent its first requests twice. A `close` reported success at once, though the server then failed its flush.

## Cause

`pwrite` did not go on from where it had stopped. A read forgot the answers that it had got. `close` cannot be made again, so it gave up its wait.

## Fix

Patch 0187 continues `pwrite`, keeps a read's answers until it has them all, and lets `close` hold the file and go on waiting for the flush.
A file that has just been created is no longer truncated, as on Linux, so no request follows its creation.

The inventory also asked about a fault on a mapped FUSE file. There is none: this gVisor refuses to map such a file.

It left three rare cases: an open with `O_EXCL` ([NEW-221](NEW-221.md)), and an `execve` or a read of more than 256 requests ([NEW-222](NEW-222.md)).

## Test

    go test ./test -run TestSlowCallsOnFUSEFilesAreFinished

## Cost

Not measured.

## Review

Its own calls held. The three cases that it left were written as tests, and all showed. One was worse than this entry had said: `execve` failed with `EINTR` ([NEW-223](NEW-223.md)).
