# KB-54. A trickle of deletions kept the volumes' holes

## How it showed

The check of the promises found it. Two minutes after most actors were deleted, the volumes were twice as long as allowed. Its other ids are KD-50 and KE-66.

## Cause

Deleted packs are punched out at once, so the space was free. But the holes were vacuumed only after 15 s with no deletion, and the scrubber's deletions never paused.

## Fix

Holes also count as garbage at the check at which deletions have fallen to a tenth of their peak. A greatest age for holes was rejected, since it would have a steady load copy all live packs again and again.
The test shows this cause on real servers. The whole check of the promises, whose rule is unchanged, was not run again for this fix.

## Test

    go test ./internal/storage/store/repair -run Trickle

## Cost

After each such fall a server may copy up to two bytes for each byte of holes.
