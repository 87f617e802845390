# KB-5. An old registry passes its check if the catalog's holders are old or silent (open)

## How it showed

[NEW-119](NEW-119.md) left it. A model that worked on the store showed it on four store servers. One holder of the catalog's last segment was down, the others had lost it, and a node started on a registry from before it.

## Cause

Every process that answers has the disk that it had before that segment.

## Fix

None is possible while a cluster must start with one machine down. Take a cluster that lost its power just before the segment, and comes back without that machine. It must serve, and all that it can reach is the same, byte for byte.

KB-6, which [NEW-51](NEW-51.md) left, is the same for a running node. Members that are put back with their memory answer as they would if that node had only been frozen, and then it must go on with two servers down. That case was not run.

## Test

    go test ./internal/daemon/catalog -run WithOneHolderDownAndTheOthersOld

## Cost

None.
