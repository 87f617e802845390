# NEW-236. A guest could pile up open calls of its timers without limit

## How it showed

The reviewer of [NEW-288](NEW-288.md) found it. That fix caused it, and had not been released. A guest set its timer again in the header of each answer, and ended none.
On a real cluster it had 56 calls open after 70 s, with no client. Each may last for an hour, and holds buffers, goroutines and a connection outside the guest's limits.

## Cause

The claim on an actor's timers had allowed one call at a time, and is now given up as an answer begins. A client's requests count against its token's share of the router's memory, but a timer's call has no token.

## Fix

A node keeps at most 64 timers' calls open to one actor, and puts a further one off for 2 s at a time (`internal/service/timer/open.go`).

## Test

    go test ./internal/service/timer -run TestAGuestCannotPileUpOpenCallsOfItsTimers

## Cost

The timers of a guest that has 64 such answers open are late until it ends one.

## Review

A second engineer ran the same guest on a real cluster for 100 s. It had 64 calls open, and still answered a client.
By reading, a guest cannot make the firing node leave a call that its own node keeps open. The bound is for each firing node, so a change of the cluster's nodes can allow more.
