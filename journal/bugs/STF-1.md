# STF-1. A bucket at its quota stayed full for good

## How it showed

A model that tested the stores filled a bucket with a quota, and let clients go on. It then deleted all actors but one. Each deletion got 504, no pack was freed, and nothing was saved again.

## Cause

No pack is deleted before the catalog has the deletion, and the catalog's segment needs room in the same bucket. A bucket had no reserve, and cannot be asked how full it is.

## Fix

A folder and a bucket share [one ballast](../../internal/storage/store/ballast.go) of 16 pieces. An object that is refused room gets one piece after another, and a client that has been refused puts no packs until all are back.

| option | verdict |
|---|---|
| One object of ballast | Another node's pack takes all the room before that node is refused. With pieces it can take only one piece's. |
| Any segment may use all the pieces | Clients that go on sending requests would use them up before the operator deletes. So half are only for a segment near a deletion, a writer's start, and a small snapshot. |
| Only the deletion's own segment may borrow | The collector waits for a later mark when packs are shared. So segments borrow for 15 s after a deletion. |

While the ballast is short, the writer also replaces its segments with a snapshot much sooner, which gives their files back.

Not mended: a service that lets usage pass its quota by more than 8 MiB, and a bucket that keeps old versions. Store servers keep their own ballast, which goes by `statfs`. KB-58, NEW-61 and KE-36 are about who gets free room, and stay open.

## Test

    go test ./internal/storage/store -run TestAFullStoreCanAlwaysBeEmptied
    go test ./internal/catalog -run TestADeletionIsRecordedOnAFullStore

## Cost

8 MiB and 16 objects in a bucket, and one listing a minute by the catalog's writer. After a full store, saves need up to 8 MiB more to be freed before they go on.
