# NEW-210. Repair overwrote an object's three copies with a spare that differed

## How it showed

A review of [NEW-122](NEW-122.md) found it. An object had three equal copies, and a spare with other bytes and a good checksum. After one repair, all three had the spare's bytes.
The spare may be a forgery, or what an old disk has brought back, and the object may be the data key or a part of the catalog.

## Cause

Before it removes a spare, repair syncs each copy that it keeps, by putting the pack again. It put the bytes that it had read last, and it lets the copies of an object differ.
So the third copy could always overwrite the first two. The fix of NEW-122 made repair read the spare last, which then overwrote all three.

## Fix

To sync a copy, repair puts the bytes that it read from that same server.

## Test

    go test ./internal/storage/store/repair -run TestOneCopyOfAnObjectOverwritesNoOther

## Cost

While it repairs a pack, a node holds each version of it in RAM. Nearly every pack has one.

## Review

It was read, and not run again. A sync puts only the bytes that were read from that server, and a spare that could not be read stays. No fault was found.
