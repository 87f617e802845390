# NEW-481. An empty store server with the name of one that ran unlisted it

## How it showed

The third tester of the operator's tools found it. A second store server was started on each of three machines, with its own folder and port, and no `--name`.
Each took the first one's entry, while that one served. `torpor ready` passed, `torpor store check` found no copies, and paused actors got 503. That breaks promises 180 and 204.

## Cause

An enrolment took any empty folder with a listed name for a replaced disk.

## Fix

If the name is listed at another address, an empty server first pings that address, and refuses to start if a server of this cluster answers (`enroll.checkReplaced`).
It does not ask if another entry has that address too, since the answer may be that one's.

A server that is down or frozen for those 5 s is still replaced, since that is just how a lost machine looks. [The store's document](../../docs/store.md) says how to undo it.

## Test

    go test ./internal/admin/enroll -run TestAnEmptyServerTakesTheNameOfNoneThatRuns

## Cost

An empty server that replaces a silent machine starts up to 5 s later. To move a server that runs to an empty disk under the same name, stop it first.

## Review

A second helper read the fix, and found no fault. The race detector finds none in its package's tests.

A third tried real processes. An empty server with the name of one that ran was refused twice, and then joined from the same folder under a name of its own.
An empty server at a new address still replaced one that had been killed. The store's check passed, and paused actors woke.
