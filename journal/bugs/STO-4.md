# STO-4. `torpor store retire` never returned if two servers were gone, or the server's disk had failed

## How it showed

It printed "both A and B are down", or that some packs still needed the server, for ever. Every pack had three good copies elsewhere.

## Cause

`repair.Remaining` refused to judge while another server was down. If the server was up, it waited for that server's own counters, which a failed disk cannot lower.

## Fix

It judges by the servers that are up and staying. A pack that is still on the retiring server does not count once three of those have checked their copies. If that server cannot list a volume, it is treated as down.
Such a server may also hold dead packs that it cannot delete. So if the count stands still for a minute, the command tries the proof of [STO-11](STO-11.md) in its place. No test covers that last case.

## Test

    go test ./internal/storage/store/repair -run 'CanBeRetired|WhileAnotherCopyIsRotten'
    go test ./cmd/torpor -run TestRetireAStoreServer

## Cost

See STO-11.

## Review

The fix held. `TestAServerWhoseDiskFailsEveryCallCanBeRetired` is new, for a disk that gives EIO.
On a real cluster, a server whose disk was frozen was retired in 54 s, just after an actor had been deleted.
