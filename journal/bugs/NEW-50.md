# NEW-50. An old registry passed a node's check while both holders of an interim segment were down

## How it showed

Two of four store servers were down, so the other two took an interim segment. Then the first two came back, the holders went down, and the registry was one from before the segment.
A node started on it. So a confirmed deletion or revocation would be undone, and an answered id would run again, with no rise in the count of rollbacks.

## Cause

A listing does without any two servers, because a segment has three copies. The interim segments of [REG-4](REG-4.md) have two.

## Fix

The check at a node's start must hear from a holder of any interim segment (`store.HearOneOfTwo`).
It does not pass while two servers are absent and the rest are too few for three copies. It still bears the loss of one machine among several, as [STO-3](STO-3.md) demands.
A writer's check, and the check after losing touch, are as they were, so the nodes that run go on answering with two servers.

Three cases were left, and have since been mended. With two machines, no check can both bear the loss of either and hear a segment that only one has.
With five servers or more, a put may settle for two if the others fail just then. To cover that, any two lost servers would have to keep every node from starting, and so from repairing them.
Those two are [NEW-91](NEW-91.md).
The third is a node that has run all along, and has seen nothing since the copy: [NEW-51](NEW-51.md).

## Test

    go test ./internal/catalog -run TestNoOldRegistryPassesWithoutBothHoldersOfAnInterimSegment
    go test ./internal/storage/store/replica -run TestWhichAbsentServersMayHideTwoCopies

## Cost

Availability: with two of four store servers down, no node starts until a third server is up.
Nothing can be saved in that state in any case. There is no cost in speed or format.
