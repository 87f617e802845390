# KD-49. A crash undid an idle guest's store to a mapped file, or a hole that it had punched, and counted no rollback

## How it showed

The hole is INT-4. A model that read the journal suspected the store, and models that tested suspects and files showed both: the change was gone, and `Torpor-Rollbacks` was still 0.

## Cause

The sentry counted changes in a list of system calls. A store is none, and the hole was not on the list. Nor was `O_TMPFILE`.

## Fix

The patch `0403-count-every-change` counts where the right to change is given or used:

- An operation on a name or on metadata counts when it takes write access to the mount. Extended attributes count by themselves.
- Data reaches a descriptor through one `pwrite` and one `allocate`, and both count. `sendfile` and `splice` end there.
- A mapping becomes writable only at a store, which counts. Each save drops all translations, so the first store after it faults again. That covers a `read` into a mapping too.

We thought of counting the volume's dirty blocks on the host, which could miss nothing. But ext4 writes them late, and also for work of its own, so a guest that changed nothing could count a rollback. That was not built.
Files in a tmpfs are memory, and are not counted. An actor on an older sandbox build keeps the bug until a reboot.

## Test

    go test ./test/durable -run TestACrashCountsTheRarerWaysToChangeAFile

We first added its cases to the parallel test beside it. With more guests than workers, many of those then failed by chance.

## Cost

A shared mapping that is read and then written takes one more fault after each save, and its pages are mapped again. We have not measured that.
