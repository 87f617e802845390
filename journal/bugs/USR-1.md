# USR-1. Python's SDK failed at `get_info` and `list`

## How it showed

A model that moved an app to Torpor as a new user would found it.

## Cause

Answers lacked `pausedRetentionSeconds` and `expiresAt`. JavaScript does not notice a missing field, and only that SDK was tested.

## Fix

They have both, and templates have `createdBy` and `lastSpawnedAt`. `types.test.mjs` makes every call that the router serves, and has `tsc` check each answer against the types that E2B's npm package exports. It found one more: `metadata` was null if there was none.

## Test

    go test ./test/e2b -run TestSDK/unharmed/types

## Cost

The tests need TypeScript's compiler.
