# NEW-131. SIGTERM cut an outbound call after 30 s

The audit's inventory called it G13.

## How it showed

A node was told to stop while a coding agent waited for its model. After 30 s the call was reset, and the agent made it, and paid for it, again.

## Cause

A stop gave outbound calls the deadline that it gives streams.

## Fix

While other nodes serve, a stop waits up to 10 minutes for a call in progress (`callGrace` in `internal/daemon/drain.go`). The actor takes requests meanwhile, and leaves between two calls.

A connection that is kept alive between two calls is still reset. Its other end is not ours, so no move can keep it.

## Test

    go test ./internal/router -run TestAStopWaitsForAnOutboundCallPastItsDrainsDeadline

It has a node and a stand-in guest. No test sends the signal itself during so long a call.

## Cost

A stop can take 10 minutes, also for a connection that only looks as if it were in use.

## Review

When the whole cluster stops, a long call holds the stop up for 5 s, as before. The 10 minutes end as soon as no other node serves.
