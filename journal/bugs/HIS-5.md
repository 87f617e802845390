# HIS-5. One rotten bit in an index kept raising `TorporPackLost`

## How it showed

A model that checked a record of clients' requests found it. The bit was in the key of a deleted pack's row. Nothing was lost, but the counter rose every few seconds.

## Cause

The new key has no tombstone, and leads to a hole. Repair took it for a pack whose only copy was damaged.

## Fix

A key that only one server lists counts as a lost pack only if its needle has that key too. The row is left as it is.

## Test

    go test ./internal/storage/store/repair -run RottenRowOf

## Cost

A pack whose one remaining copy has a rotten key in its header raises no alert. `torpor store check` still names it.
