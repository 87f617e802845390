# NEW-223. A save made an execve on a FUSE server fail with EINTR

## How it showed

The test of [NEW-222](NEW-222.md) found it. A process executed a script on a FUSE server in the guest, a save came while it waited, and `execve` gave `EINTR` with no signal.
By the code it needed no slow server: it was enough to make the first request just as a save began.

## Cause

The loader turns every error that asks for a restart into `EINTR`.

## Fix

Patch 0193 starts the call again if a stop has interrupted it. It also drops the loader's record of its requests, which used to be left for the next system call.

## Test

    go test ./test -run TestASaveRepeatsNoFUSERequest/story_fuse_exec

## Cost

The server saw the file opened twice, until NEW-222 was fixed.

## Review

It was read, and its test was run again. No fault was found.
