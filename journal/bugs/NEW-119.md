# NEW-119. An old registry passes while two holders of the catalog are down and the third has an old disk

## How it showed

A review of the audit's item D6 found it. In a cluster of five store servers, two holders of the last segment were down, and the third had lost it. A node started on a registry from before that segment. With three or four servers, the start waits.

## Cause

A listing does without two servers, and trusts the third to have what it was given. None of the three copies can be reached, and the servers that answer look just as they would if the registry were current.

## Fix

A node's start, and its check after all the members have restarted, do without one server or one machine, and no more (`catalog/hearing.go`).

An earlier attempt did only that, and was dropped: a cluster that had lost two disks and then its power could never start. There are now two ways on.

- `torpor node --without NAME` names the servers that are lost, as a rebuild does.
- A node that sees the mark rise twice needs no more servers than before, since the writer has passed the strict check. So one node's flag is enough, and a node can join a cluster that runs.

If one machine is down and the holders on all other machines have old disks, an old registry still passes. No fix is possible while a start must bear the loss of a machine,
since the servers that answer then look just as they would beside a current registry.

## Test

    go test ./internal/catalog -run 'TestNoOldRegistryPassesOnTheWord|TestAClusterThatHasLostTwoServers'

## Cost

This concerns clusters of five servers or more, while servers on two machines are down. If no node writes the catalog, or all the members restart, nothing is served until a server returns or an operator names it.
A node that joins a running cluster then waits for two rises of the mark, which an idle writer makes in about 2 s. In a large cluster only the first 32 servers in the catalog's order count.

## Review

A developer who did not write the fix read it, and ran six store servers as processes of their own. With one killed, a node started in 4 s. With a second frozen, the running node confirmed a durable write,
and a new node joined in 6 s. After a kill of both nodes, the first to start was still waiting after 20 s, as it should. One with `--without` started in 4 s, and the waiting one then followed. Nothing was found.
