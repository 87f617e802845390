# ADM-4. A node that an upgrade had missed hid a rollback

## How it showed

A model that tested the operator's tools found it. A node of format 5 was left running. It took over a dead new node's actor, with 0 rollbacks for five lost answers, and ran an id twice.

## Cause

A node looks at the cluster's format only when it starts, and the new node raised it at once. Format 5 knows of no logs, and so sealed none.

## Fix

The format is raised only while no other node has a lease. A new node waits for that, and says which node it waits for.
The script that showed it now ends at that wait, before its crash.

A node that is frozen or cut off during the whole upgrade has no lease meanwhile. So a node now also reads the format whenever it takes a new lease, and stops if that is later than its own.

## Test

    go test ./internal/registry -run 'TestTheFormatIsNotRaisedWhile|TestANodeThatHasMissedAnUpgrade'

## Cost

After old nodes were killed, the first start waits for their leases to end.

## Locking out the programs that do not look

That helped only from the next change of format, since released programs cannot be changed. Format 9 locks them out.

The design was one interceptor: a member refuses a client that does not name the cluster's format. It is built, but it is not enough. What is frozen is usually a whole machine, so the old node comes back beside an old member, which rejoins and serves it.

| way to deal with the old member | verdict |
|---|---|
| Raise the format only once every member has answered as a new one. | An upgrade with one dead machine would never serve. |
| Refuse the old member's raft messages. | Raft's streams are dialled both ways and name no release, so it needs a patch of etcd. |
| Change the value on which every transaction of every release is conditional. | Chosen. The raise adds a suffix to the registry's identity, so an old process takes the registry for rebuilt, and stops. |

New clients and members leave the suffix out wherever they use the identity, so store servers do not enrol again, and witnesses keep their points. A client that connected before the raise pays one more round trip, once.
A cluster of format 3 recorded no format, and cannot be told from a new one. So at first only the interceptor guarded that, and a frozen machine of format 3 served again.
The two need not be told apart: since format 10, a new cluster's identity gets the suffix too. Format 3 makes its transactions conditional on the same value.
To wait for every member, as the switch of a rolling upgrade does, would also have cured it, but a start with one dead machine must serve.

    go test ./internal/registry -run 'LocksOutEarlierClients|LocksOutClientsOfFormat3'
    sudo go test ./test/knownissues -run MissedAnUpgradeDoesNotServe

With the real program of format 3 as the frozen node and as the members, that node took a new lease after an upgrade to format 9, and stopped after one to format 10.

The same start gives checksums to the rows from before format 7. Each member rewrites its own file. To put each key again through the log was rejected, since some keys' versions are counters, and revisions are compared.
Rot that came before that start gets a checksum too.

## Review

Another model froze real nodes past their leases after an upgrade from format 5, after a growth and after a restore. Each took a new lease. Nodes also joined after a rebuild.
A node's stop at a later format was seen only in the unit test, since no such program exists.
