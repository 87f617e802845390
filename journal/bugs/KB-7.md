# KB-7. A rebuild believes an old join file (in the failure model)

## How it showed

[NEW-490](NEW-490.md) left it, and its other id is KD-6. A model that worked on the store showed it with the command, on real store servers. The store had grown from three servers to six, and the newer three were down.
The older three, and the join file that the rebuild was given, were from before the growth. The rebuild succeeded without the later changes.

## Cause

Nothing that the rebuild can reach names the newer servers.

## Fix

None is possible. A cluster that never grew has the same disks and the same file, and its rebuild must succeed. A date or a counter in the file would have nothing newer to be compared with.
Any further input could be as old as the file. The loss is reported once a newer server returns: see [the founding](../founding.md).

A second reading tried three more ways, and built none:

- Make the operator confirm the list. The join file already is that word, and an operator who has only the old one would confirm it.
- Show the age of the catalog's end, and ask. An idle cluster's end is as old, and a rebuild is often run long after the failure.
- Have [a node's memo](KB-5.md) refuse the rebuilt registry. That comes after the rebuild has closed the generation, so it only reports the loss sooner. A node whose folder is current also has the current list, which `--servers-from` already reads.

So it is F6 of the failure model, and the README's limits name it.

## Test

    go test ./cmd/torpor -run TestARebuildBelievesAJoinFileThatNothingContradicts

## Cost

None.
