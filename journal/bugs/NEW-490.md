# NEW-490. A rebuild uses an old catalog if everything that knows of the newer store servers is down

## How it showed

This is what the fix of [NEW-350](NEW-350.md) leaves, and its author added the test. Three store servers are added, and the catalog moves to them.
They are then down or cut off. All the older servers and the folder of `--servers-from` are put back from before they were added, and the members are as old or empty.
The rebuild succeeds with the old catalog, and what was saved since is gone. That breaks promises 188, 190 and 191.

An older server is as good as put back if it was down, or had no announcer, from before the others were added until the registry was lost.

## Cause

No process that runs, and no folder that the rebuild is given, has any trace of the newer servers.

## Fix

The operator's join file now names every store server, and a rebuild must hear from all that it names: see [founding](../founding.md).
A list from the cluster's own disks needs `--accept-loss`, and a server that returns with more of the catalog fails `torpor ready`.

We had thought that no fix was possible, and that is so without a new input. Take a second history, in which the cluster stopped for good when those copies were made, and no server was ever added.
Every process that the rebuild can reach has the same disk and the same flags in both. Promise 188 says that the rebuild must succeed in the second, so it succeeds in the first.
To wait longer does not help, since the newer servers may stay down for longer still.

Nothing raised an alarm when the newer servers came back. They took the new generation for a later one that had retired them.
The alarm does not bring the lost work back, since the two histories cannot be merged once both have confirmed writes.

## Test

    go test ./cmd/torpor -run TestARebuildLosesNothingWhileAllWhoKnowOfTheNewerServersAreDown
    go test ./test/scripts -run TestAServerThatIsAheadOfARebuildFailsReady

## Cost

The operator keeps one more file off the cluster, and adds a line for each new store server.

## Review

A second helper read the proof, and found it sound. The rebuild can reach nothing that differs between the two histories, and must succeed in one of them.
