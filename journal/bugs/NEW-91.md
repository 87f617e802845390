# NEW-91. With two machines, or five store servers, an old registry can pass a node's check

This bug is open. It is what [NEW-50](NEW-50.md) left.

## How it showed

Only two store servers were up, and they took an interim segment. Then the others came back, those two went down, and the registry was one from before the segment.
A node started on it. So a change that the segment had confirmed would be undone.

## Cause

The check at a node's start bears the loss of one machine among several, and of any servers while the rest are enough for three copies. Either loss can hide both copies of an interim segment.

## Fix

None has been tried. A check that waited for those servers would keep every node from starting after such a loss, and so from repairing it.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestNoOldRegistryPassesWithTwoMachinesOrFiveServers

## Cost

None.
