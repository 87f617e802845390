# NEW-480. A restore drill that left one store server out took the real cluster over

## How it showed

The third tester of the operator's tools found it. Backups of three of the four store servers were started on other addresses, with three empty members,
and the registry was rebuilt with `--servers`. No command was given an address of the real cluster. The rebuild ended the real cluster's generation all the same,
on the real fourth server, and every real node stopped. The real cluster's own rebuild then read the drill's catalog, and confirmed writes onto the drill's disks.
Those were lost with the drill. That breaks promises 188, 190 and 196.

## Cause

A rebuild took every address in the catalog for its own, wrote to it, and listed it for the nodes. Since [NEW-350](NEW-350.md) it also read from the addresses in each server's list.

## Fix

Nothing on a disk tells a copy from a server that has moved, so a rebuild treats the two alike (`roster/moved.go`). If it finds any server at another address
than the latest lists or the catalog have, it uses only the addresses that were given, and those of servers that have joined its emptied registry. It heeds only those servers' lists.

Every other server gets an address at which nothing answers, both for the rebuild and in the rebuilt registry. So the usual rules for a server that is down apply:
the rebuild refuses, and says why, until that server is given or named with `--without`. The drill's nodes never learn its real address.
To drop it from the list would not do, because it may be the operator's own, and hold the only copy of a pack. If it is, it joins this registry when it returns,
and its announcer enrols it at its own address.

A rebuild may still ask a real server for its list, which changes nothing there. If only the catalog shows the move, it may also have read the catalog from that server,
and put an inquiry. That takes copied members, and backups that already list the new addresses, and a real server that does not give its list.

## Test

    go test ./test/scripts -run TestARestoreDrillLeavesTheRealClusterAlone
    go test ./internal/storage/store/roster -run TestARebuildOfMovedServersUsesNoAddressThatIsNotItsOwn

The first is the tester's. It now also finishes the drill's rebuild, and has a node of the drill save an actor. The test of [NEW-483](NEW-483.md) has the server that returns.

## Cost

After any server has moved, a rebuild of an old registry needs every server in `--servers`. That of an emptied one does not, since the servers announce themselves.
A server that was left out shows in `torpor ready` with an address that it never had.

## Review

A second helper tried the rebuilds that [the review of NEW-350](NEW-350.md#review) lists, and found [NEW-575](NEW-575.md) and [NEW-578](NEW-578.md).
The drill's last eight wakes each had only 3 s, which a busy machine could use up. They now have a minute, and must still all answer 200.
A second reader kept that change. The test demands that the data is there, and no speed. Real actors whose packs were gone still answered 503 after that minute.
