# NEW-350. A rebuild on a machine that was put back from a snapshot uses its old catalog, if the store has grown since

## How it showed

The second tester of the operator's tools found it. One machine's folders were copied, and three store servers were then added, to which the catalog moved.
The registry was lost, that machine was put back, and the rebuild took `--servers-from` there. It succeeded, every node started, and `torpor ready` passed.
A newer actor was gone, a revoked token worked, and the new servers were no longer listed. That breaks promises 188, 190 and 191.

## Cause

A rebuild hears only the servers of the list that it is given. The old disk has a whole catalog, whose own list is just as old.
A node that has the present list then finds a later generation than the real one, and so accepts the registry.

## Fix

It is open. Every server could keep the present list, so that the others would have told the rebuild. A node could also refuse a generation
whose rebuild has not read the end of the one before.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestARebuildFromAnOldListOfServersLosesNothing

## Cost

None so far.
