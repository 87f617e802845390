# NEW-621. A rebuild can keep an old registry's stale entry of a store server, and then fail

## How it showed

The fourth tester of the operator's tools found it, with real processes, 2 times of 2. A store server changed its address while no node ran, and the members were copied then.
Later it moved again, and the members were put back. `torpor registry rebuild --servers-from` asked for that server to be started, though it was running.
Nothing is lost, and `--servers` with every address succeeds. It breaks promise 188.

## Cause

`forgetOldStores` takes each entry that is newer than the last node's claim for one that has enrolled since the registry was put back. An entry that changed while no node ran is such an entry too.

## Fix

An entry whose address is silent takes the address that the catalog has recorded, if the server answers there under its name.
A restored copy must still keep away from the real cluster ([NEW-480](NEW-480.md)). So this is done only if no server has moved, and the old registry lists another server that answers.
That registry then leads to this store whatever we do.

We first meant to go by the list that the moved server announces to the registry. But a rebuild that starts at once may come before that announcement.
Revisions cannot tell the two kinds of entry apart, since a registry that is put back uses them again.

## Test

    go test ./test/scripts -run TestARebuildFindsAServerThatMovedWhileNoNodeRan
    go test ./internal/storage/store/roster -run TestAStaleEntry

## Cost

None.
