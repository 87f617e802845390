# TOO-6. With two of five store servers down, no node serves after an upgrade from format 5 (open)

## How it showed

A model that tested the operator's tools found it. The node waited to check the registry against the catalog.

## Cause

An upgrade restarts every member, and nothing tells that from members that were put back to old disks. The two servers may have the catalog's end, and its third holder may have an old disk too. So the node waits: see [NEW-119](NEW-119.md).

## Fix

None is possible that keeps that guard. The three servers that answer look the same in both cases, and to serve in the second would undo confirmed saves with no sign. The node's `--without` lets an operator vouch for the two.

## Test

    sudo go test ./test/knownissues -run BearsTwoServersDown

## Cost

None.
