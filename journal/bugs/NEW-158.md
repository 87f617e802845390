# NEW-158. A killed sandbox that waits for a template's folder stays in RAM while the store is away

This bug is open.

## How it showed

The audit's inventory called it G11. A process that looks a name up in a template's shared mount cannot die until the read of that folder ends.
If other actors use the mount, that is when the store is back. No answer is wrong, and nothing is lost.

## Cause

The host waits for a folder's block uninterruptibly, and the loop device does not say whose read it is.

## Fix

None has been built. We weighed three:

- To fail the read could give a living guest an I/O error.
- To move the other guests off the mount would make them wait for the store too, for their own copies of its files.
- To free the dead guest's pages early needs all of its host processes gone first, and leaves the sandbox counted all the same.

## Test

    KNOWN_BUGS=fail go test ./internal/sandbox/volume/templatemount -run TestAKilledUserCanDieWhileTheStoreIsAway

## Cost

None.
