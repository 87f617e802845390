# NEW-340. A recursive watch missed the changes in a folder that had just been renamed

## How it showed

The second tester of the clients found it, with no fault. `mv w/big w/big2 && echo x >> w/big2/99/f` gave the two events of the rename,
and none for the write. A removal was missed in the same way. That breaks promise 155.

## Cause

At the first event of a rename, the watch let go of the folder and of all below it. It watched them again at the second. Whatever had
happened until the guest agent read those events was lost.

## Fix

A folder that has left its name stays watched. If it gets another name in the tree, its watches are renamed. Only one that has left the
tree is dropped.

## Test

    go test ./test/agent -run TestAWatchMissesNoChangeInAFolderThatWasJustRenamed

## Cost

None that can be measured. Existing actors keep their guest agent, and so the bug.

## Review

The tester wrote the fix. The reviewer of the request path made 24 bursts of up to 1,000 random renames and new folders, and then a file in
every folder. 23 were reported exactly. In the other, a folder that had left the tree was still watched: [NEW-403](NEW-403.md).
