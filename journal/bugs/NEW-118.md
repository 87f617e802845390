# NEW-118. A late segment of a history that the registry has lost spoils the catalog

This bug is open.

## How it showed

A writer was frozen in a put. The registry was put back to just before that segment's claim, and went on. The writer then finished its put, and a rebuild would have had a mixture of two histories.
On store servers the late put can also replace a segment of the same number, since they refuse no second put. By reading, that is the only way in which a segment is overwritten.

## Cause

No check can see that such a registry is old, because the store has nothing of what it lost. So it gives the same numbers out again, and a reader cannot tell the two histories' segments apart.

## Fix

None has been tried for a cluster. A lone node on a bucket is safe, because [its tenure](NEW-42.md) skips the claims forward and puts a snapshot at each start.
A cluster could do the same whenever all the members have restarted while there was a writer. The registry would have to record its members' processes, and every answer after such a restart would wait for a whole snapshot.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestALateSegmentOfALostHistory

## Cost

None so far.
