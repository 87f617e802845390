# NEW-496. A first start that was interrupted could not go on once a store server had been retired or replaced

## How it showed

The author of [NEW-398](NEW-398.md) found it by reading. A new cluster's node dies just after it has put its proposal for a data key. A server with that proposal is then retired, or is emptied as well as moved.
Every node then refused to start, and asked for a rebuild, although there was no catalog yet. No data was at stake. It was not shown with real processes.

## Cause

The server's announcement stayed, and looked like a server that an emptied registry has overlooked.

## Fix

Until a node has started on it, the registry remembers the name and address of each server whose entry it changes or removes. It has not overlooked those, so their announcements do not count.
To delete the announcement would not do, since a retired server that still runs would make it again. A server that the registry has never listed at that address still stops a second cluster.

## Test

Since [founding](../founding.md) became a step of its own, an announcement stops no node. So this fix and its test have been deleted. The nearest test is:

    go test ./internal/registry -run TestAServerThatHasMovedReplacesItsAnnouncement

It fails without the fix.

## Cost

The registry has keys with the prefix `sx/`, one for each such server. On an emptied registry, a server that has enrolled again and is then retired or replaced no longer stops a second cluster.
The other servers with data still do.

## Review

The reviewer only read the fix, and found no fault.
