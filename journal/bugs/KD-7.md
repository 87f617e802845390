# KD-7. A cluster deletes the cold packs of a copy that has never run, after a week

## How it showed

A model that tested the suspected bugs found it. It copied a cluster's disk, woke a cold actor in the original, and then started the copy, whose actor never woke.

## Cause

To copy a disk changes nothing in the disk or in the bucket. So a cluster that has been copied sees just what one sees that has not.

## Fix

None is possible. Any rule that ever frees a pack in the second cluster frees it in the first, and the copy may start later than that. Only a cold tier that never deletes would be safe.
Since [KD-5](KD-5.md), the case of the report passes, because its original is attached anew and so keeps its garbage. A copy by `cp -a` or by a live snapshot goes stale after the week for which a dead pack now stays. The failure model says so, as F7. A backup does not, since it has its own packs.

## Test

    go test ./internal/storage/cold -run NeverRun

## Cost

That of [KD-5](KD-5.md).
