# MNT-2. `ready` passed while the bucket refused every call

## How it showed

A model that tested the operator's tools had the store's bucket answer 503. Forks failed, but `ready` and `ready --machine` passed, and `status` had no problems.

## Cause

Nothing examined a bucket, and a folder was asked only for its room. The only other sign was an actor whose save had already failed.

## Fix

The node that is asked tries one small write. In a bucket that is the conditional put which a start makes too, and in a folder a temporary file. If that fails, or the catalog is stuck, the store is listed as down. That, or a full folder, is an obstacle to the stop of any machine that has a node.

The catalog's trouble alone would not do, since an idle cluster writes nothing.

## Test

    go test ./internal/daemon -run NotReadyWhile

## Cost

One write for each `GET /v1/members`, which may take 3 s longer. The overview and the metrics make no such write, so they do not show this.

## Review

Another model listed the members of a cluster on a folder 160 times, at a load of about 130. None had a problem, and no file was left.
By its reading, a caller whose `Torpor-Wait` is under 3 s is told that the registry is out of reach when it is the store that stalls.
That caller is now told that the call was waiting for the store: `TestACallerWhoseTimeRunsOutInAProbeIsToldOfTheStore`. To shorten the probe instead would have listed a sound but distant bucket as down.

A third model froze the file system of a real store. A wait of 1 s got 503 and named the store, a wait of 8 s listed the store as down, and `ready` failed. All three passed after the thaw. It tried no bucket.
