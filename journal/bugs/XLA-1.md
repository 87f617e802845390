# XLA-1. A front refused an upload, each time, if the way to its cell was slow

## How it showed

A model that tested the fix of [FRO-2](FRO-2.md) found it. With 4 Mbit/s to the cell, an upload of 3 MiB with a wait of 1 s got `not_delivered` each time. The router itself took it.

## Cause

The body's last bytes lay in the front's socket while the earlier ones went to the cell. The front took that time for a stall of its own.

## Fix

The time between two reads of the body does not count against the wait.

## Test

    go test ./internal/front -run TestAnUploadIsNotOverdueForASlowWayToItsCell

## Cost

A front that stalls while it writes an earlier part of a body delivers the call late, unless its client has hung up. That widens the gap of [FRO-1](FRO-1.md) for large bodies.
