# NEW-115. A node could join a cluster whose checkpoints it cannot read

## How it showed

The audit's inventory called it D23. A node started in a cluster with a later format, and could have woken none of the actors that others saved.

## Cause

Nothing compared formats when a node joined.

## Fix

The first node records the format's version in the registry, and a node refuses to start if that is later than its own.
A program with a later format must raise the value, and wait for the older nodes to stop. No such program exists yet, so no such upgrade has been tried.

## Test

It failed before the fix.

    go test ./internal/daemon -run 'TestANodeStaysOutOfAClusterWithALaterFormat'

## Cost

The registry has one more key, and a start makes one more call.

## Review

A reviewer saw the test fail without the fix.
