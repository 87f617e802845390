# NEW-110. Two stuck disks blocked a listing of the catalog

## How it showed

Two store servers answered pings while their disks hung. A listing waited a minute for them, and a check against the catalog has only 20 s. So no node could start, or become the writer.

## Cause

A listing left a lagging server behind only if it was the last.

## Fix

It leaves behind as many as it can do without, which is two. They count as down.

## Test

It failed before the fix.

    go test ./internal/storage/store/replica -run 'TestAListingGoesRoundTwoStuckDisks'

## Cost

Two servers that each take over 2 s longer than the others now count as down, though they would have answered. With three or four servers, a node's start then tries again until one of them keeps up.

## Review

It was read, and not run again. The servers that are left behind and those that have failed are never more than two, and none is one that the listing must hear.
