# CLI-13. Clients that connected at once rebooted a sandbox twice

## How it showed

Thirty clients connected to a sandbox that a timeout had paused without memory. It was rebooted twice, and some of their commands ended with `data_loss`.

## Cause

The reboot's key was made from the count that had been told. The first `connect` raised that count before it ended the pause, so a second one found a new key.

## Fix

The key is the same for the whole of a pause: see [LIF-1](LIF-1.md). The rise of the count is noted as told once for each key, since the answer to a repeat could include a later crash.

## Test

    go test ./test/e2b -run TestHardCases/connects-at-once

## Cost

None beyond LIF-1's.

## Review

A second engineer ran the reproduction against the old programs, where it fails, and against the new, where it passes.
