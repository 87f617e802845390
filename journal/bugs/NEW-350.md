# NEW-350. A rebuild on a machine that was put back from a snapshot used its old catalog, if the store had grown since

## How it showed

The second tester of the operator's tools found it. One machine's folders were copied, and three store servers were then added, to which the catalog moved.
The registry was lost, that machine was put back, and the rebuild took `--servers-from` there. It succeeded, every node started, and `torpor ready` passed.
A newer actor was gone, a revoked token worked, and the new servers were no longer listed. That breaks promises 188, 190 and 191.

## Cause

A rebuild heard only the servers of the list that it was given, and of the registry. The old disk has a whole catalog, whose own list is just as old.
A node that has the present list then finds a later generation than the real one, and so accepts the registry.

## Fix

Every store server now keeps the list. Its announcer watches the registry, and writes the list to `volumes/0.servers` (`registry/store_lists.go`).
A rebuild reads that file through each server that it knows of, until it learns of no more (`roster/search.go`). So one older server with a current disk
is enough to make it wait for the newer ones, even if those are down.

A server also announces its list to any registry that omits a part of it. So one newer server that runs is enough too, even if the members and all the older servers
are as old as the given list. The rebuild looks again after its wait of 3 s, just before it changes anything, and begins afresh if the servers have changed.
A node heeds those announcements as it does the list in its own folder, so an old node refuses such an old registry once one has arrived.

A list is dated by the generation and the catalog's mark, since nothing raises the mark of a registry that has been put back. So such a registry
never replaces a later list, and an emptied or half rebuilt one replaces none. A server that only earlier lists have was retired, which also fixes [NEW-356](NEW-356.md).

An earlier attempt used only the announcements of [NEW-301](NEW-301.md), which reach no old registry and say nothing of servers that are down.
What no fix can prevent is [NEW-490](NEW-490.md).

## Test

    go test ./test/scripts -run TestARebuildFromAnOldListOfServersLosesNothing
    go test ./cmd/torpor -run 'TestARebuildWaitsForServers|TestARebuildHearsServers|TestANodeWithAnOldList'
    go test ./internal/actor -run TestAServerKeepsTheLatestList

The first is the tester's, with real processes. In the next three the members are as old as the list.

## Cost

Each store server has a second connection to the registry, a watch, and one more small read every 10 s. It reads the whole list after a change, and then pauses for 5 ms for each server.
A rebuild asks each server for one small file, and so does each start of `torpor up`. A frozen server delays a rebuild by up to 5 s at each look, of which there are at least four.
A lost server can no longer be left out of `--servers` to do without it. It must be named with `--without`.

## Review

A second helper rebuilt old and emptied registries with real processes: with `--servers`, with `--servers-from`, without a server that was down, and with two servers' addresses swapped
before or after the loss. That found [NEW-575](NEW-575.md). By reading, the announcer shares no variable between its goroutines, and the race detector finds nothing in the tests of `enroll` and `roster`.
