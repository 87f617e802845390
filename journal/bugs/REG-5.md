# REG-5. One member with its disk from before a rebuild stopped the whole registry for good

## How it showed

The members were emptied and rebuilt. Later one started on the disk that it had before. It was taken for sound, the two sound members took their own disks for old ones, and no write succeeded again.

## Cause

Emptied members begin their counters at zero, with the same raft ids. The old disk's counter was higher than its witnesses', and so were its records of the others.

## Fix

The founders of a log agree on a random id, keep it in `marks.db`, and send it with each announcement (`registry/server/founding.go`). A member of another founding is no witness.
One whose founding is not the majority's joins afresh, and forgets what it knew of the others.

## Test

    go test ./internal/registry/server -run TestADiskFromBeforeTheMembersWereEmptiedIsOnlyAnOldDisk
    go test ./test -run TestAMembersDiskFromBeforeARebuildDoesNotStopTheCluster

## Cost

`marks.db` and the announcements have a new field. A disk that was made before this change has no id, and is judged by its counters alone. Joining afresh takes one more round of calls.
