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

## Review

The fix held for a member that starts on an old disk, but not for one that still runs on it. The leader's machine was frozen, another took its address, the members were emptied, and it was thawed.
Both foundings had the same raft ids, so its first heartbeat made the sound members panic, in 2 of 3 runs. The raft ids now come from the founding's id.
The thawed process then asked to be readmitted, and it and its replacement removed each other without end. The leader now calls the address back, and readmits only the process that answers there.
`TestALeaderFromBeforeTheMembersWereEmptiedIsNotHeard` fails without either change. A readmission takes one more call. That fight also showed [NEW-1](NEW-1.md).

Three members under writes took about 200 random faults before these changes, and as many again after them, one at a time: empty disks, disks of any age or founding, restarts with a late member,
kills during a rejoin, and a frozen witness. No write was lost, no member died, and all three always came back. The reproductions' assertions are unchanged.
