# D2. A save did not fit, because the room was on the wrong server

## How it showed

In the outside check's mode `tight`, four servers had 526 MiB of room between them, and could not take three copies of 144 MiB. A reboot never ended.

## Cause

All of an actor's packs prefer the same three servers. One large save used those up, and the room of the fourth was of no use alone.

## Fix

If one of a pack's three servers is nearly full, the put measures the likely servers, and goes round it if another has 16 MiB more room.
They are measured at one moment, so that servers which share a disk do not seem to differ. Repair's reviews do not move such a pack back while its own server is nearly full. The scrubber still does, slowly.

No room is kept for the save that has waited longest, since one actor that cannot fit would then stop all the others.
So if the deletions free barely enough, new actors can still take the room first, which is [NEW-126](NEW-126.md).

## Test

    go test ./internal/storage/store/repair -run TestANearlyFullStoreUsesTheRoomOfEveryServer
    test/verify/recovery/run.py FOLDER tight

`check.sh` runs `tight` again. It passed both of the first two runs with this fix.
[An earlier run](../full-store.md#room-on-the-wrong-server) showed that its load can ask for more room than its deletions free, and then no placement passes it.

## Cost

On a nearly full store, each put first asks up to six servers for their status. A wake may find no copy on its own machine. Not measured.

## Review

A second engineer read the change, and found that a put still needs three machines and stays among the servers that reads ask. It was not attacked on a cluster.
