# COR-2. Requests that wait behind a move run out of order

## How it showed

A model that recorded clients sent a slow request, a move, and six requests 250 ms apart to three routers. They ran out of order in 6 rounds of 8, and in none of 32 with no move.

## Cause

The reservations of [REC-9](REC-9.md) are only in the old node's mailbox. After the release, other routers' requests race to a new one, while those behind the move wait at their router for its answer.

## Why it is open

No fix has been built, though one is possible. The old node could hand its reservations to each router that it turns back, which would pass them on with its next attempt.
That changes the messages between nodes. For the moving router to reserve places by itself is not enough, since another router may wake the actor first, and on a third node.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestRequestsKeepTheirOrderThroughAMove
