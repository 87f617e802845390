# REC-6. Concurrent requests sometimes reached the guest in the wrong order

## How it showed

A model that checked a record of clients found this. A server of one thread accepted two neighbours the wrong way round in 6 of 427 rounds.

## Cause

Each request dialled as soon as the dial before it had returned, which is before the guest's kernel has finished the handshake. The first of a burst was not in that line at all.

## Fix

A request dials once the guest's kernel has acknowledged a byte of the one before it.

## Test

    go test ./internal/node ./internal/sandbox/network -run 'Queued'

## Cost

One more round trip to the sandbox between two requests of a burst.
