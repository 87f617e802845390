# OPS-6. A power cut soon after the first start emptied the secret

## How it showed

The secret was made with `torpor secret new > FILE`, and a node confirmed a durable write. After a power cut the file was empty, and nothing could open the store.

## Cause

Nothing synced the file.

## Fix

Every role syncs its `--secret-file`, and the folders above it, before it uses the secret. `torpor secret new` syncs its output if that is a file.

## Test

The first script failed before the fix. In the second the secret is written by another program, so only the node can sync it.

    go test ./test/scripts -run 'KeepsTheSecret|CopiedIntoPlace'

## Cost

Each process makes a few syncs at its start. The time was not measured.

## Review

A second engineer read the fix, and cut the power after a change of secret, on one node and on four, and during one. Nothing was lost. The script's first form is unchanged, and its second is an addition.
