# NEW-220. A tmpfs that was refused stayed in the sentry for good

## How it showed

The review of [NEW-155](NEW-155.md) found it. Since that fix, a mount fails when the guest has no inode left for its root. Each such mount kept its device number and some of the sentry's heap, which no kill frees.

## Cause

gVisor did not release the half-made file system, since its root could not fail before.

## Fix

Patch 0191 releases it.

## Test

    go test ./test -run TestWhatNoKillFreesSharesOneLimit/refused_mount

## Cost

None.

## Review

It was read, and not run again. All three kinds of root release the file system, and the release bears a missing root.
