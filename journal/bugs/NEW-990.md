# NEW-990. A rebuild emptied the registry before it found that a node's log was missing

## How it showed

The catalog names a log that the keepers do not have, as in a copy of the store that left out their folders.
The rebuild refused, rightly, but the registry was by then half rebuilt, and what it had held was gone.

## Cause

Logs are sealed only after the old generation has ended, which is after the keys are loaded. Nothing looked at them before.

## Fix

A keeper answers a new request, `peek`, as it would a seal, but leaves the log open. Before its first write, a rebuild asks those answers for the same proof.
The seal stays where it was.

Sealing early would have needed no new request. But a node that still runs would then take a new log, and free the one that the rebuild must read.

## Test

    go test ./internal/registry/logged -run TestARebuildThatCannotReadALogChangesNothing

## Cost

A rebuild reads the catalog and each log once more, unless it has `--accept-loss`. That was not measured.
A keeper that fails between the check and the seal still interrupts the rebuild, which can be run again.
