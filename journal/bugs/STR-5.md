# STR-5. No store server could be retired while the cold bucket was away

## How it showed

A model that tested the store found it. The command waited without end, and advised `--accept-loss`.

## Cause

The proof left cold packs out, but read every manifest and index, which may be cold.

## Fix

An actor that is wholly in the bucket can name a hot pack only through its template or its pin, and the registry lists those. The proof checks them instead. So it does for a snapshot or an unsaved fork of a cold actor.
Only its manifest says what an actor needs that has its own packs or fallbacks in both tiers, or what any cold actor of a restored cluster needs. For those the command still waits, but names the bucket, and advises no loss.

## Test

    go test ./internal/admin/storecheck -run WithoutTheBucket

## Cost

None.
