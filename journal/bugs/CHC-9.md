# CHC-9. A node that was started just after a kill found its registry's folder locked

## How it showed

`TestANodeIsKilledAtEachStepOfAMoveToTheBucketAndBack` failed in one whole run of three. The new process exited with "another process is using the folder".

## Cause

A node claims its folder with a POSIX lock, which ends as soon as a dying process closes its descriptors. Its registry uses `flock`, which lasts until the last reference to the file is dropped, also by a child that has forked and not yet run its program.
The member waited 2 s for that. By reading, the busy machine took longer; we did not see which process held the lock.

## Fix

A node or a member that has its folder's claim knows that any holder is dying, and waits a minute. A command that opens a stopped cluster's registry still gives up after 2 s.

## Test

    go test ./internal/registry/server -run TestAFoldersOwnerOutwaits

The test that failed was not changed.

## Cost

None.
