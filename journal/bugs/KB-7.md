# KB-7. A rebuild believes an old join file (open)

## How it showed

[NEW-490](NEW-490.md) left it, and its other id is KD-6. A model that worked on the store showed it with the command, on real store servers. The store had grown from three servers to six, and the newer three were down.
The older three, and the join file that the rebuild was given, were from before the growth. The rebuild succeeded without the later changes.

## Cause

Nothing that the rebuild can reach names the newer servers.

## Fix

None is possible. A cluster that never grew has the same disks and the same file, and its rebuild must succeed. A date or a counter in the file would have nothing newer to be compared with.
Any further input could be as old as the file. The loss is reported once a newer server returns: see [the founding](../founding.md).

## Test

    go test ./cmd/torpor -run TestARebuildWithAnOldJoinFile

## Cost

None.
