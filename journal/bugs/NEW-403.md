# NEW-403. After racing renames, a recursive watch could report changes outside its tree

## How it showed

The reviewer of the request path found it, with no fault, in one of 24 bursts of random renames. The watch then reported a file that was made
outside its tree, under a name inside it that did not exist. That broke promise 155.

## Cause

The guest agent named a folder by where it was now, though older events might still wait to be read. Since [NEW-340](NEW-340.md), such an event
could rename that folder's watch in place of the one that it was about. If the folder then left the tree, no watch had the name that it left,
so none was dropped. The guest agent from before NEW-340 has not been tried.

## Fix

A watched folder now has a parent and a name, which change only at its own `IN_MOVE_SELF`. That event says which folder has moved, and comes
in order with the folder's other events. The disk is read only to find folders that are not watched yet, and each of those is checked to be
still under its name, in the right parent, once its watch has begun. A move into a folder that was not watched yet has no `IN_MOVED_TO`, so
the first scan of such a folder notes the watched ones that it finds there.

We did not check all names once the events have caught up, since changes outside the tree would have been reported until then.

## Test

    go test ./test/agent -run TestAWatchLetsGoOfAFolderThatLeftAmidRenames
    go test ./internal/agent -run TestAWatchThatIsBehindKeepsTrackOfItsFolders

The first stages the cause. The second makes 61 random histories of renames, which the watch reads late. It has also passed with 30,000.
In 11 of 6,000, a first version of the fix left a folder unwatched. It did not scan a folder that came back with no `IN_MOVED_TO`, and it took a
new folder for one that an earlier scan had reported under the same path. Those 11 are among the 61.

## Cost

Each folder takes three calls of `inotify_add_watch` when its watch begins, where it took one. Existing actors keep their guest agent, and so the bug.

## Review

A second helper made ten bursts of 80 random steps, which made, removed and renamed folders, under one watch in a real sandbox, with three pauses.
After each burst the watch reported a new file in every folder of its tree, under the right name, and none outside it.
The tests that changed assert what they did before. The random one has fixed seeds and no clock.
