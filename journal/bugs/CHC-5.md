# CHC-5. The answer after a pause named an older checkpoint than the pause had

## How it showed

`TestScenarios/rot` failed in a whole run of the suite, at a load of about 300. A pause answered with checkpoint 14. A request that was sent 300 ms later was answered with checkpoint 13. Nothing was lost.

## Cause

It is [LOG-8](LOG-8.md) in another place. An earlier request had waited behind the pause, and woke the actor before the catalog had the pause's commit. The pause's router then saw the catalog get it.
The holder had a log, so it read nothing more from the registry, and heard of that only later. This follows from the history and the code.

## Fix

Until an incarnation has made a commit, and while its node has not seen the catalog get the one before, each answer reads the catalog's mark first.
If that read takes over 500 ms, the answer still names the checkpoint before, which is complete too.

## Test

    go test ./internal/router -run TestTheAnswerAfterAPauseNamesItsCheckpoint

## Cost

One read of the registry for each such answer. A wake that comes after the catalog has the commit needs none.
