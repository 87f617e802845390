# ADM-2. A put-back was hidden once the revision had caught up

## How it showed

A model that tested the operator's tools found it. All disks were put back. One node served for a while before the other started, whose client then sent its revision and got 200, without its 30 durable writes.

## Cause

A start counted as ending when its node next started. That is a revision of the new history, so each write before it hid one lost revision.

## Fix

Each heartbeat also writes a key of its start, and a start ends at its last heartbeat. A client's revision names the latest heartbeat that the catalog has passed.
A start that has beaten since a router's own began is in that router's history, so its revisions still need no read.

A copy that was taken less than one heartbeat before the last lost work still goes unseen. To see that too, each commit would have to name every router that may tell of it.

## Test

    go test ./internal/registry -run TestAPutBackShowsThoughTheRevisionHasCaughtUp

## Cost

One more small key in each heartbeat.

## Review

A model that tested this fix found RWL-3. A lone node was copied, took 40 changes before its next heartbeat, and then only reads. The release before told of that put-back, and this fix did not,
since the catalog of an idle cluster never passes the next heartbeat. So a client's revision also names the catalog's end, once a heartbeat has followed it, and that is compared with the node's next start, as before.
To compare it with the last heartbeat would give false alarms, since a registry may lose heartbeats that the catalog lacks.

    go test ./internal/registry -run TestAPutBackShowsThoughNoHeartbeat
