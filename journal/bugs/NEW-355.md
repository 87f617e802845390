# NEW-355. `torpor up` cannot rebuild its registry in a folder that has moved

## How it showed

The second tester of the operator's tools found it. Two members had lost their folders, and the cluster's folder had a new path, as after a restore to another disk.
The start waited for its store servers. At the old path it rebuilt the registry by itself. That breaks promise 195.

## Cause

A store server whose folder has moved enrols again before it serves, which needs a quorum. `torpor up` looks for stranded members only once the store serves.

## Fix

It is open. The store servers could be started without enrolling until the members have been set aside.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestUpRebuildsItsRegistryInAFolderThatHasMoved

## Cost

None so far.
