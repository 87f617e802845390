# CHC-5. The answer after a pause named an older checkpoint than the pause had

## How it showed

`TestScenarios/rot` failed in a whole run of the suite, at a load of about 300. A pause answered with checkpoint 14. A request that was sent 300 ms later was answered with checkpoint 13. Nothing was lost.

## Cause

It is [LOG-8](LOG-8.md) in another place. An earlier request had waited behind the pause, and woke the actor before the catalog had the pause's commit. The pause's router then saw the catalog get it.
The holder had a log, so it read nothing more from the registry, and heard of that only later. This follows from the history and the code.

## Fix

Until an incarnation has made a commit, and while its node has not seen the catalog get the one before, each answer reads the catalog's mark first.
If that read takes over 500 ms, the answer still names the checkpoint before, which is complete too. **That case stays open.**
A wait with no limit would hold a held actor's answers for as long as the registry is away, so it was not built.

## Test

    go test ./internal/router -run TestTheAnswerAfterAPauseNamesItsCheckpoint

One of those two tests has the open case, and is marked.

## Cost

One read of the registry for each such answer. A wake that comes after the catalog has the commit needs none.

## Review

A second reader finds that the cause fits the history, which does not show when the wake was made. The fix cannot name too high a checkpoint, and holds no lock while it reads.
**It narrows the bug, and does not close it.** A read that fails, or takes over 500 ms, still lets the number fall. In that history the first answer came 430 ms after the guest's work.

An incarnation's first answer waits for the catalog to have the wake, which ends these reads. So a frozen registry does not usually hold up a held actor.
The exception is a wake that only an interim segment has. Each answer then reads the registry, against promise 316, and waits 500 ms if that is frozen too.

The new test passed, and so did six of the router's that count reads, silence the registry or stall the catalog. `TestEveryBugStillApplies` failed at 8eca31fd, since a planted bug names the line that the fix replaced.
The rest is from reading. No cluster, race detector or run without the fix was tried.

## The rest of the fix

An answer still named the older checkpoint if one read of the catalog's mark took over 0.5 s. It now waits with no limit, for a fresh mark or for the pause's commit (`completeCheckpoint`).
A first answer waits for the catalog anyway, so that costs time only under an interim segment. `TestTheAnswerAfterAPauseNamesItsCheckpointThoughTheRegistryIsSlow` is no longer marked.
