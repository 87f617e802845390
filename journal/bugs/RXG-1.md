# RXG-1. The tags in `also` had no bound

## How it showed

A model that tested the fix of [CNX-1](CNX-1.md) found it. A tenant stored a tag of 900,000 bytes through `also`, while a `tag` of 600 was refused.

## Cause

Only the first template's provenance was checked.

## Fix

Each tag gets the same check.

## Test

    go test ./internal/gateway/api -run TestEachTagOfATemplateIsBounded

## Cost

None.

## Review

A second model read the fix, and found no fault. The test fails without it: a tag of 513 bytes in `also` is accepted.
