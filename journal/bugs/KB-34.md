# KB-34. A pack that is beyond repair holds up the retirement of its servers (open)

## How it showed

[NEW-450](NEW-450.md) named it as its cost. On four real store servers, the retiring one had a forged copy, and the other three had rotted in one place. After two repairs the pack still needed that server.
Without the rot it did not.

## Cause

A server is needed until each of its packs has three sound copies elsewhere.

## Fix

None was built. To let the server go would destroy bytes that somebody may yet rescue, and repair cannot tell a pack that is lost from a disk that will recover.
Deleting the pack's actor ends the wait. A way for an operator to give up one pack would be a feature.

## Test

    go test ./internal/storage/store/repair -run TestAPackThatIsBeyondRepairHoldsUpNoRetirement -v

## Cost

None.
