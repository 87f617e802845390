# NEW-351. A node that was frozen through a retirement commits packs that only retired servers have

## How it showed

The second tester of the operator's tools found it. A node was frozen in the middle of a save, while the store servers were replaced and retired.
It thawed, finished its puts on the old servers, which still ran, and committed. The checkpoint counted as complete, and `torpor store check` found no copy of a pack.
That breaks promise 180, and loses a saved actor. A request for the actor during the freeze would have fenced the node.

## Cause

`replica.Store.Put` counts copies on the servers of the list that it began with. Neither it nor the commit looks at the list again.

## Fix

It is open. A save could fail unless every server that took a copy is still listed afterwards, and is not retiring.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestAFrozenNodeCommitsNoPacksOnRetiredServers

## Cost

None so far.
