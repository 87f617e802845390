# NEW-355. `torpor up` could not rebuild its registry in a folder that had moved

## How it showed

The second tester of the operator's tools found it. Two members had lost their folders, and the cluster's folder had a new path, as after a restore to another disk.
The start waited for its store servers. At the old path it rebuilt the registry by itself. That breaks promise 195.

## Cause

A store server whose folder has moved enrols again before it serves, which needs a quorum. `torpor up` looked for stranded members only once the store served.

## Fix

It now looks while it waits for the store too. If most members are stranded, it restarts the store servers without enrolling them, and checks that the catalog is whole.
Only then does it set the members' data aside. It starts the servers once more, so they enrol in the empty registry, and the rebuild has their new folders and addresses.
A start that is interrupted at any of those steps leaves nothing that the next one does not mend in the same way.

## Test

    go test ./test/scripts -run TestUpRebuildsItsRegistryInAFolderThatHasMoved

## Cost

A start that sets its members aside also restarts its store servers twice.

## Review

A second helper moved the folder, removed two members, and killed `torpor up` at four points: while the servers ran without enrolling, when it said that it would set the members aside,
once it had done so, and once a server had enrolled. Twice all its processes were killed, and twice only the parent. Each next start served, with every durable write.
The script's wait for the start was 60 s, which a busy machine could use up. It is now 180 s. With the bug, the start never ends.
A second reader kept that change. The test demands that the cluster starts, and no speed. It took 23 s in all.
