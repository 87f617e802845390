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

## Still open

That helps only from the next change of format. The programs that have been released do not look, and cannot be changed: `TestAnOldBuildThatMissedAnUpgradeDoesNotServe` shows one of format 5 join again.

## Review

Another model froze real nodes past their leases after an upgrade from format 5, after a growth and after a restore. Each took a new lease. Nodes also joined after a rebuild.
A node's stop at a later format was seen only in the unit test, since no such program exists.
