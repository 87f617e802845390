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

One smaller fix has been tried, in about 35 lines. Each server that holds data already announces itself to an emptied registry, so the rebuild
heard those servers too, and looked for more just before it changed the registry. The test failed without that, and passed with it.
It was left out because the tests of `internal/daemon/catalog` did not pass in the time that was left, on a machine with a load of about 600.
Three failed, and the package then timed out. One of the three was also run without the change, and failed in the same way.
That fix would not help while the newer servers are down, or if all members have disks as old as the list, since nothing is announced then.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestARebuildFromAnOldListOfServersLosesNothing

## Cost

None so far.
