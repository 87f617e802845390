# CHK-3. A node on a registry that had been put back answered from before a durable write, with the same count of rollbacks

## How it showed

A node was frozen while the members' disks were copied and put back. When it thawed, it answered a request with the seq, the epoch and the count of a
durable request that it lacked. It answered GETs and listings from the old registry too.

## Cause

A running node checked the registry against the catalog only when it became the writer. A node that had seen nothing since the copy had no other way to tell.

## Fix

The registry's client notices when it has lost touch (`registry/contact.go`). It then holds back every call and every answer, but for heartbeats, until
a check against the catalog has passed. If the check shows an old registry, the node stops at once.

A member must restart to get an old disk, and that ends its connections. So the client has lost touch if an answer comes on a new connection, and no older
one has served since that was made. This rests on no clock. A silence of 3 s counts too, for machines that are put back with their memory.

## Test

    go test ./internal/registry -run TestAClientLosesTouchOnlyIfNoMemberThatItKnowsHasLasted
    go test ./internal/catalog -run TestANodeThatLostTouch
    go test ./test/scripts -run TestAnOldRegistryServesNoOldState

The script is stricter than it was. It sends a request, a GET, a listing and a pause as the node thaws, and again 5 s later, and none may succeed.
The planted bug is `node-out-of-touch-answers-unchecked`.

## Cost

After a freeze, a cut, or a restart of all the members, a node's first answer waits for one listing of the catalog. That was not measured.
If the store cannot be listed then, the node answers nothing that needs the registry until it can. It keeps its lease meanwhile, so its actors stay with it.

## Review

A second engineer read every call that goes round the wait. They are heartbeats, the check's own reads, and watches. The watch of the store's servers must go round it, or a check could not find a server that had moved.
No wrong answer was found that way. The script is stricter than it was, since it fails on any status below 500.
