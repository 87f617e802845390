# NEW-360. `torpor ready` passes while a store server on an old disk still lacks its newer packs

## How it showed

The author of [NEW-315](NEW-315.md)'s fix suspected it, and its reviewer showed it. Three of four store servers were put back in turn on older copies of their disks, each after `torpor ready` had passed.
An actor that had been saved since the copies were taken was then gone for good. With a wait for `torpor store check` too, nothing was lost.
It breaks what deploy.md says of sparing one process of each kind, though deploy.md now warns of it.

## Cause

An old disk has its note of enrolment and its volumes, so the server takes its start for a restart, and gets no mark of filling. Repair needs up to 10 s to notice.

## Fix

It is open, and no fix has been tried. A server cannot tell by itself that its disk is old, so every start could get a mark.
But a restart must not need the registry, so the mark would have to follow the start, and `torpor ready` would have to know that it is still to come.
Each restart would then also cost a listing of the whole store. That was too large a change for the time that was left.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestReadyWaitsUntilAnOldDiskIsFilled

## Cost

None so far.
