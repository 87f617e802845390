# ADM-1. A change of the secret during an interrupted growth left a cluster that nothing could start

## How it showed

A model that tested the operator's tools found it. `secret change` failed for want of a data key, and `up` then refused to start until that change was finished.

## Cause

The change wrote `secret.new`, and then went to the new store servers, which had no key yet.

## Fix

A change is refused before it writes anything while the growth is unfinished, and says how to finish that.

## Test

    go test ./internal/admin/localcluster -run DuringAGrowth

## Cost

None.
