# KNO-3. Small guests that filled their outbound connections got the node killed

## How it showed

28 guests with 256 full connections each took the node's process past 1 GiB, and the kernel killed it.

## Cause

Each guest's connections were bounded, but their sum was not.

## Fix

All flows share one budget, of a sixth of `--node-memory` and at least 192 MiB. A guest may hold only as much as is left for the others, but is assured of eight flows. Large buffers are given only while half of the budget is free.

## Test

`go test ./test -run TestFullOutboundConnectionsDoNotKillTheNode`, and `go test ./internal/sandbox/network -run TestGreedyGuests`

## Cost

A connection can be refused before a guest has 256. On the smallest budget, one guest can have about 65 to hosts that have egress headers. The host's socket buffers are still not counted.

## Review

A second engineer looked for a leak. Both callers of `beginFlow` end their flow on every path, which gives back exactly what it took.
A lookup counts as a flow, so on a node whose budget is used up a guest with eight connections cannot resolve a name either. That was read, and not run.
It has since been shown and fixed, as [NEW-173](NEW-173.md).
