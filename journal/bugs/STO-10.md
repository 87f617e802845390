# STO-10. A call to a bucket had no time limit

## How it showed

The service stalled in the middle of an answer, and kept the connection open. The read was still waiting after 150 s, and a page fault or a save would wait with it.

## Cause

`store.S3` used only its caller's context, and neither a fault nor a save has a deadline.

## Fix

Each call ends after a minute, as one to a store server does, and its caller tries again. A listing ends once it has waited a minute for its next entry.

## Test

It takes a minute.

    go test ./internal/storage/store -run TestACallToABucketThatStallsComesToAnEnd

## Cost

A pack of 4 MiB can no longer be moved over a link that gives it less than 70 kB/s.

## Review

A second engineer read the fix. Each call to the bucket has the limit, and it covers the reading of the answer's body.
