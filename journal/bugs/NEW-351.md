# NEW-351. A node that was frozen through a retirement commits packs that only retired servers have

## How it showed

The second tester of the operator's tools found it. A node was frozen in the middle of a save, while the store servers were replaced and retired.
It thawed, finished its puts on the old servers, which still ran, and committed. The checkpoint counted as complete, and `torpor store check` found no copy of a pack.
That breaks promise 180, and loses a saved actor. A request for the actor during the freeze would have fenced the node.

## Cause

`replica.Store.Put` counts copies on the servers of the list that it began with. Neither it nor the commit looks at the list again.

## Fix

After the copies of a pack are made, the node reads the entries of the servers that took them (`Registry.StoresStay`).
Unless all are still listed and none is retiring, it puts the pack again, with the list that it has by then. So any retirement of
those servers begins after the copies were made, and waits for repair to move them. No clock is involved.

## Test

    go test ./test/scripts -run TestAFrozenNodeCommitsNoPacksOnRetiredServers
    go test ./internal/storage/store/replica -run TestAPutCountsNoCopyOnARetiredServer
    go test ./internal/registry -run TestOnlyAServerThatIsListedAndNotRetiringStays

The first of these depends on timing, and passed in the one run that was made without the fix. The second fails without it.

## Cost

Each pack costs one read of three keys in the registry, which joins a batch of other reads. That was not measured.
While the registry has no quorum, a save now waits at its first packs, and not only at its commit.

## Review

Somebody who did not write the fix read it for a few minutes, ran no cluster, and found no way for `Put` to loop or block for good.
It repeats only while the node's list differs from the registry's, and the watch that mends that list lasts through a stop's saves.
A put leaves out servers that it knows to be retiring. The list and the check take a moved server's address from the same entry.
Of two names at one address, only the first takes copies, and only that one is asked about. Every wait ends with the caller's context.

With no quorum, a put keeps its buffer until the quorum returns or the save is given up. It does not keep its turn on the link.
A repeated put can fail for lack of servers or room, where the first had succeeded. No scenario of `test/faults` retires a server,
so none tests the fix. In `outage`, saves should meet the new wait.
