# REQ-11. A repeated PATCH answered 200, and the disk had not grown

## How it showed

A PATCH of the disk got 504, because its pause waited behind a slow request. The same call again got 200, and the guest still had the old size.

## Cause

The API paused the actor only if the new size was above the record's, and the first call had already changed the record.

## Fix

The node says whether the running instance was started with another size. If so, any PATCH that names a disk pauses the actor.

## Test

    go test ./test/requestpath -run TestARepeatedPatchGrowsTheDisk

## Cost

None is known.

## Review

A second engineer read the fix, and found no hole in it. No new attack was run. The reproduction is unchanged but for its mark.
