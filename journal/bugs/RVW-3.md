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

## Counting them

`cold_bytes` was zero while the bucket had the fallbacks. The API defines it as a part of `stored_bytes`, so to count them there would break programs that subtract one from the other. They have a field of their own, `cold_fallback_bytes`.

An exact figure at every commit would need the fallbacks' manifests, which are in the bucket, and a save must not wait for that. So each fallback has one number. A move gives it the size of the cold packs that it or a newer checkpoint names,
and a head that becomes a fallback brings its `cold_bytes` along. The field is the largest of those, less the head's. It falls as fallbacks are given up, and is zero with the last.
It can be too high if a head between two kept checkpoints was dropped. A fallback that format 8 moved has no number until its actor is moved again.
