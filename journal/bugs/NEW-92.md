# NEW-92. A new actor of a snapshot or a warm template takes a limit below what its /dev/shm holds

This bug is open. It is what [SBX-8](SBX-8.md) left.

## How it showed

A guest with 300 MiB that no kill would free was forked and made into a snapshot. A limit of 200 MiB was refused for the fork, and accepted for a new actor of the snapshot, which was asleep.
As in SBX-8, such a guest cannot meet its limit when it wakes.

## Cause

A router checks the limit against the figure in the actor's last checkpoint. This actor has none yet, and a template does not record the figure.

## Fix

None has been tried. A template could record the figure, for the actors that have no checkpoint of their own.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestALimitBelowDevShmIsRefusedOfASnapshotsActor

It uses a stand-in guest and a snapshot. A warm template has no test of its own.

## Cost

None.
