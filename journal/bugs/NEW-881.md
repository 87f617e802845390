# NEW-881. A change was confirmed by a mark of another copy of the store

## How it showed

It was found by reading, during the work on [the fleet's collapse](../fleet-collapse.md). No cluster was seen to do it.

## Cause

A node on a shared folder or bucket believes a mark only once it has found that mark's segment in its own store, since an operator may have given the nodes two copies.
But a change that had met a stuck catalog then read the mark for itself, and took it as it was. So a node could confirm a creation or a deletion that its own store lacked.

## Fix

That wait asks for the mark that the node believes, as the others do.

## Test

    go test ./internal/registry -run TestAChangeIsNotConfirmedByAMarkThatIsKeptBack

## Cost

None.
