# OPS-9. A node that was frozen during a change of secret undid it

## How it showed

The node had no lease, so the change went ahead. The node thawed, and put the old wrapping back within a minute. The old secret then opened the store again.

## Cause

`datakey.Repair` took a wrapping that had been erased for one that was lost.

## Fix

`Repair` puts nothing if the store has the same key under another secret, and the node stops. Until that look, which comes once a minute, the node still serves with the members that have the old secret.

## Test

The script failed before the fix.

    go test ./test/scripts -run TestAFrozenNodeDoesNotUndoAChangeOfSecret
    go test ./internal/storage/datakey -run TestAKeyIsNotPutBackBesideAnother

## Cost

A node that finds its wrapping missing lists the store before it puts it back.

## Review

A second engineer read the fix. The thawed node has the same data key, and confirms changes through the catalog as before, so its last minute loses nothing. It does accept the old tokens until it stops.
