# UPG-3. Tidying destroyed a sleeper if the bucket dropped one put

## How it showed

A model that tested upgrades had a cluster's bucket drop one put while a paused actor was tidied. The move was committed, the good packs were collected, and the actor never woke again.

## Cause

Only a put to the cold tier was read back.

## Fix

[KJ-1](KJ-1.md)'s look is in the bucket's put, so it covers each pack that a node writes, for whatever purpose.

## Test

    go test ./internal/storage/store -run TestAPutThatABucketDropsFails

## Cost

None beyond KJ-1's.
