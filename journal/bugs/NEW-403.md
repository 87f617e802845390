# NEW-403. After racing renames, a recursive watch can report changes outside its tree

## How it showed

The reviewer of the request path found it, with no fault, in one of 24 bursts of random renames. The watch then reported a file that was made
outside its tree, under a name inside it that did not exist. That breaks promise 155.

## Cause

The guest agent names a folder by where it is now, though older events may still wait to be read. Since [NEW-340](NEW-340.md), such an event
can rename that folder's watch in place of the one that it was about. If the folder then leaves the tree, no watch has the name that it left,
so none is dropped. The guest agent from before NEW-340 has not been tried.

## Fix

It is open, and no fix has been tried. Once its events have caught up after a rename, the watch should check that each name leads to its folder.
The fix of NEW-340 stays, since a single plain rename showed that bug, and this one takes several that race.

## Test

    KNOWN_BUGS=fail go test ./test/agent -run TestAWatchLetsGoOfAFolderThatLeftAmidRenames

The test stages that cause, and showed the bug in both of two runs.

## Cost

None so far.
