# TEN-3. A step could have the node keep all that it wrote

A model that tested the tenants found it.

## How it showed

A step wrote 3 GiB to its parent's standard output. The node died.

## Cause

The builder expects a short result there, and gathered it with no bound. So it did with the complaint of a failed copy.

## Fix

It keeps the first 64 KiB of each. A build's last error is cut to 8,000 characters before it goes to the registry. The temporary file of a copy is bounded by [the build's process](TEN-1.md).

## Test

    go test ./test/templates -run TestAStepCannotMakeItsBuilderKeepItsOutput

## Cost

None.
