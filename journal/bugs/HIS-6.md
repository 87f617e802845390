# HIS-6. On the oldest sandbox build, concurrent requests reached the guest out of order

It is what [REC-6](REC-6.md) left.

## How it showed

A model that checked a record of clients saw it across an upgrade. With bursts of 16, such a guest accepted 144 of 161 in the wrong order.

## Cause

That build cannot say whether a port listens. So the node dialled for the first request of each burst, ahead of those that still waited to connect.

## Fix

Such a request stays in the mailbox until the earlier ones for its port have connected.

## Test

    go test ./internal/router -run TestNoRequestPassesOneThatWaitsToConnect

## Cost

On that build, a burst can wait 5 ms longer, and a port whose backlog is full holds up the requests behind it.
