# NEW-118. A late segment of a history that the registry has lost spoils the catalog

This bug is open.

## How it showed

A writer was frozen in a put. The registry was put back to just before that segment's claim, and went on. The writer then finished its put, and a rebuild would have had a mixture of two histories.
On store servers the late put can also replace a segment of the same number, since they refuse no second put. By reading, that is the only way in which a segment is overwritten.

## Cause

No check can see that such a registry is old, because the store has nothing of what it lost. So it gives the same numbers out again, and a reader cannot tell the two histories' segments apart.

## Fix

A lone node on a bucket is safe, because [its tenure](NEW-42.md) skips the claims forward and puts a snapshot at each start.

The same was tried for a cluster. The registry recorded its members' processes, and a writer that found none of them running skipped the claims forward and put a snapshot.
The test below then passed, but the bug had only moved. A history that is lost during that very snapshot has skipped to the same numbers as the next one, and its late snapshot spoilt the catalog in a second test. The change was dropped.

What is left to try is to put an object that takes the new numbers before any is used, as a tenure does. Interim segments would need that too, from nodes that are not the writer, and with two copies.
Every answer after a restart of all the members would then wait for a whole snapshot.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestALateSegmentOfALostHistory

## Cost

None so far.
