# NEW-92. A new actor of a snapshot or a warm template took a limit below what its /dev/shm held

It is what [SBX-8](SBX-8.md) left.

## How it showed

A guest with 300 MiB that no kill would free was forked and made into a snapshot. A limit of 200 MiB was refused for the fork, and accepted for a new actor of the snapshot, which was asleep.
As in SBX-8, such a guest cannot meet its limit when it wakes.

## Cause

A router checks the limit against the figure in the actor's last checkpoint. This actor has none yet, and a template does not record the figure.

## Fix

A snapshot and a warm template record the figure. A router checks against it for an actor that has no checkpoint, and so does the creation of an actor with a limit of its own.

## Test

    go test ./internal/router -run TestALimitBelowDevShmIsRefusedOfASnapshotsActor
    go test ./test -run TestALimitBelowAWarmTemplatesDevShmIsRefused

## Cost

A stored template has one more field. One that was made earlier lacks it, and is not checked.

## Review

The test of a warm template fails with the programs from before the fix. We found no way round the check.
