# STF-2. A store server with a stuck disk held up the collector

## How it showed

A model that tested the stores hung the disk of one of four servers, under actors that kept rewriting their memory. The sound servers filled with garbage, and for 50 s saves stalled.

## Cause

A deletion waited for every likely server that answered pings, and a ping touches no disk. So each took a whole minute.

## Fix

The deletion of a pack [leaves a server behind](../../internal/storage/store/replica/delete.go) once it lags as it would in a put, and at once while it still owes earlier deletions. Up to 256 of those go on, since it may only be slow. Repair removes what it keeps.

Not mended: the census still waits for such a server, and `GET /v1/members` still lists it as serving.

## Test

    go test ./internal/storage/store/replica -run TestDeletionsGoRoundAStuckDisk

## Cost

A slow server may keep garbage until repair finds it.
