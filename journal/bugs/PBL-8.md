# PBL-8. `Secret.fill` threw for a secret that had just been made

## How it showed

A model that ran E2B's newest SDK found it.

## Cause

The SDK has begun to want `placeholder`, or `randomizedPlaceholder: false`. Its types call both optional.

## Fix

A secret has both.

## Test

    go test ./test/e2b -run TestSDK/unharmed/types

## Cost

None.
