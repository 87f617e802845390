# NEW-621. A rebuild can keep an old registry's stale entry of a store server, and then fail

## How it showed

The fourth tester of the operator's tools found it, with real processes, 2 times of 2. A store server changed its address while no node ran, and the members were copied then.
Later it moved again, and the members were put back. `torpor registry rebuild --servers-from` asked for that server to be started, though it was running.
Nothing is lost, and `--servers` with every address succeeds. It breaks promise 188.

## Cause

`forgetOldStores` takes each entry that is newer than the last node's claim for one that has enrolled since the registry was put back. An entry that changed while no node ran is such an entry too.

## Fix

It is open, and no fix was tried. `whereabouts.locate` could prefer the address at which a server of that name has answered.
That code also keeps a restored copy away from the real cluster ([NEW-480](NEW-480.md)), so a mistake in it costs more than this refusal does.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestARebuildFindsAServerThatMovedWhileNoNodeRan

## Cost

None so far.
