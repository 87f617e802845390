# NEW-51. A node that was cut off can accept an old registry while both holders of an interim segment are down

This bug is open.

## How it showed

The faults are those of [NEW-50](NEW-50.md), but the node does not start afresh. It has been frozen or cut off since before the interim segment, so it has seen nothing that the old registry lacks.
Its check after losing touch passes, and it answers from the old registry.

## Cause

That check does without any two store servers, and an interim segment has only two copies.

## Fix

None yet. We made the check as strict as that of a node's start whenever all of the node's connections to the members were new. But on a busy machine connections break though no member has restarted.
`TestTwoOfFourStoreServersAreDown` then failed, since its nodes answered nothing until a third server was back, so we undid that.

A way that is untried: have each member name its process in its answers. A node could then tell a restart from a broken connection, and be strict only after all the members have restarted.

## Test

One case of this test is marked:

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestNoOldRegistryPassesWithoutBothHoldersOfAnInterimSegment

## Cost

None.
