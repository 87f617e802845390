# RVW-3. The backups of an actor that was back from the cold tier still needed the bucket

## How it showed

A model that reviewed the fallbacks found it. The actor showed no `cold_bytes`, but with the bucket away a backup named it as not whole.

## Cause

Only the head's packs return at a wake. The fallbacks stay in the bucket, and a backup took them for the actor itself.

## Fix

A backup does without a fallback that it cannot read, as [RVW-2](RVW-2.md) describes. The fallbacks are not brought back, since that would store each woken actor twice for pages that are seldom read.
Nor are they counted, since `cold_bytes` is a part of `stored_bytes`, which is the head's. So only a rewind to such a fallback, and a check of the store, still need the bucket.

## Test

    sudo go test ./test/cold -run ColdFallbacks

## Cost

None. A backup still waits up to a minute for a bucket that is away, before it goes on.

## Still open

`cold_bytes` is zero while the bucket has the fallbacks: see the case `cold-bytes` of the test. The API defines it as a part of `stored_bytes`, so to count them there would break programs that subtract one from the other.
It would take a new field, which was not built.
