# TEN-16. No actor expired while one of two nodes stopped

## How it showed

A model that tested the tenants found it. An actor answered 70 requests after its expiry.

## Cause

A node that stops does not count for the service clock, but the other still saw it listed, and waited for a second count.

## Fix

A node announces that it stops. The others then share the timers and the clock among themselves. A node that is only drained still counts, so that one fast clock still hurries nothing.

## Test

    go test ./test/front -run TestActorsExpireWhileANodeStops

## Cost

One field in a node's key.
