# USE-7. An E2B build with 20 small copies got 429

## How it showed

A model that tested the clients found it. A tenant's `Template.build` failed on an idle cluster.

## Cause

The SDK begins all its uploads at once, and repeats none. Each takes 32 MiB of the caller's share of the router's memory, and was refused at once without that.

## Fix

An upload waits for its room, for up to 5 minutes.

## Test

    go test ./test/templates -run TestATenantWithLowLimits

## Cost

None.
