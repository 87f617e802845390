# REA-1. A pipelined request ran after a later one of its own burst

## How it showed

A model that checked a record of clients' requests found it: the second request of a pipeline ran 1.25 s out of order, behind a fork of its actor. Its script showed it for 3 of 3 writes.

## Cause

Concurrent requests that wait together are delivered in one burst. Each was compared with what had been delivered before the burst, and not with the burst's earlier members.

## Fix

A burst is gathered against a copy of the order, in which each member is noted.

## Test

    go test ./internal/router -run TestARequestThatIsPassedWithinItsBurstIsRefused

It failed without the fix.

## Cost

None.
