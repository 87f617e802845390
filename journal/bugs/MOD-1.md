# MOD-1. A deposed writer could lead its cluster's late segment into the era of a copy

## How it showed

A model that ran the project's own checks found this. `make test-models` failed for `LONE WRITERS=3` and `SHARED WRITERS=3`.

## Cause

`SHARED` was a bug of the code too, and a test now plays it. A deposed writer enters an era late, and so skips its registry's claims into the era that a copy of the cluster has just taken. The original's writer, whose tenure is over, then puts a segment in that era. Readers ignore only the segments of earlier eras, so a rebuild read it in place of one that the copy had confirmed.

`LONE` was the model's fault, twice. It set the claims where `SkipClaims` only raises them. With that mended it still failed: a late put brought back the number of a tenure that had ended. The code compares the random name in the tenure, and the model had no name.
With that mended too, it found the sequence of `SHARED` on a lone node's registry. That takes two processes on one such registry, which its lock forbids, but the fix covers it all the same.

## Fix

A writer looks for its tenure before its first segment in an era that it has not entered itself. The era's marker was put before the claims moved, so whoever takes the tenure after that look chooses a later era. A condition on who may skip the claims would not do, since nodes that are not the writer enter eras too.
The model has this guard and the name, and a search without either loses a change. Both searches with three writers pass.

## Test

    go test ./internal/catalog -run 'TestALateSegmentStaysOut|TestTheLateStepsOfATenure'

## Cost

One look at the store when another node enters an era, on a shared folder or bucket only.
