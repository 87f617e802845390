# MEM-4. A lone node died soon after it ran out of descriptors

## How it showed

A model that tested guests' memory kept 5,000 requests waiting at a node with 4,096 descriptors. The node panicked in etcd, with "failed to save snapshot".

## Cause

The registry's tick dropped the error of reading its log's folder, took the empty name for a new segment, and asked for a snapshot that could not be written. Nothing kept an admin's token from taking every descriptor.

## Fix

The tick skips its turn, and a snapshot that finds no descriptor restarts the server, as one on a full disk does. Two more ways to die were found on the way: etcd's release of its log, and its own purge of snapshots, which the tick now does.

A connection whose descriptor is in the last eighth gets one answer, and 429 if it needs a token. In the last sixteenth, connections stay in the kernel's queue. The kernel gives out the lowest free number, so that needs no count, and covers every use.
To charge an admin's requests as a tenant's was weighed. With the refused connections that stay idle, it left only a thirty-second.

etcd still ends the process if it has no descriptor just as it begins a new segment. Clients can no longer bring that about.

## Test

    go test ./internal/registry/server -run ShortageOfDescriptors
    go test ./internal/gateway/listener -run 'LastDescriptors|Surplus'

## Cost

Clients get an eighth fewer connections.
