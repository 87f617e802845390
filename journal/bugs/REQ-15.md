# REQ-15. A reboot and a PATCH got 429 when the actor was stuck and its queue was full

## How it showed

One request never answered, and 1,024 waited behind it at one router. A reboot through that router got `overloaded`, and so did a PATCH, though they are the ways out of that state.

## Cause

The router applied its limit on an actor's queue to every kind of request.

## Fix

Those two kinds have as many places again, which no other request can take. They still get a place, so that later requests stay behind them.

## Test

    go test ./internal/router -run TestARebootIsAcceptedThoughTheRoutersQueueIsFull

## Cost

One actor's queue at a router can hold 2,048 requests, if half of them are of those kinds.

## Review

It held. Calls cannot take the extra places, and the token's share of the router's memory still bounds them.
