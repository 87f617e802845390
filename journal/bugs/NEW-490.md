# NEW-490. A rebuild uses an old catalog if everything that knows of the newer store servers is down

## How it showed

This is what the fix of [NEW-350](NEW-350.md) leaves, and its author added the test. Three store servers are added, and the catalog moves to them.
They are then down or cut off. All the older servers and the folder of `--servers-from` are put back from before they were added, and the members are as old or empty.
The rebuild succeeds with the old catalog, and what was saved since is gone. That breaks promises 188, 190 and 191.

An older server is as good as put back if it was down, or had no announcer, from before the others were added until the registry was lost.

## Cause

No process that runs, and no folder that the rebuild is given, has any trace of the newer servers.

## Fix

It is open, and no fix can prevent it. Take a second history, in which the cluster stopped for good when those copies were made, and no server was ever added.
Every process that the rebuild can reach has the same disk and the same flags in both. Promise 188 says that the rebuild must succeed in the second, so it succeeds in the first.
To wait longer does not help, since the newer servers may stay down for longer still.

Nothing raises an alarm when the newer servers come back. They take the new generation for a later one that has retired them. Their packs and their catalog stay on their disks.
An alarm would not bring the lost work back, since the two histories cannot be merged once both have confirmed writes.

## Test

    KNOWN_BUGS=fail go test ./cmd/torpor -run TestARebuildLosesNothingWhileAllWhoKnowOfTheNewerServersAreDown

## Cost

None so far.

## Review

A second helper read the proof, and found it sound. The rebuild can reach nothing that differs between the two histories, and must succeed in one of them.
