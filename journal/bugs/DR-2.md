# DR-2. A commit held up its actor's requests, and its worker, until the registry answered

## How it showed

A model that reviewed the design found it by reading. Another slowed the registry's leader, and each save of a held actor then stopped its requests, against promise 316.

## Cause

The actor's goroutine made the commit itself. That goroutine also delivers requests, and gives up the worker.

## Fix

A commit that leaves the actor held now runs beside that goroutine (`node/committing.go`). Delivers and holds go on through the node's log.
A reboot, a fork and a change of limits wait for the commit, and so does a deliver on a node with no log.

Two steps of one actor can now overlap, which took three rules:

- The commit may say that all is saved. So an entry that is logged meanwhile names the new head, and counts as unsaved whether or not the commit happens.
- If the commit clears the mark of unsaved work, the node takes it for cleared from the start, and logs a hold for any new work.
- The log may be moved into the record, and freed, before the commit arrives. The commit is then made again with what the log had, where it would have erased those ids.

`test/model/log_record.pml` has the first two, and finds a silent rollback without either. The simulator still makes one step at a time.

## Test

    go test ./internal/router ./internal/registry/logged -run 'TestASlowCommitHoldsUpNoRequest|TestAStepBesideACommit'

## Cost

One more goroutine for each such commit.

## Review

A model that tested this fix found RWC-1. While a commit that would clear the mark was on its way, the node took the actor's work for saved in two more places.

- An orderly stop did not wait for that actor. With the registry away, the node would end after two minutes, and so roll the actor back.
- If the commit failed, and the node could still record the crash, it counted no rollback.

Only the test has shown these. Two tries on a real cluster missed the moment, since an upload ends with a read of the registry.

The old mark now counts for both until the commit has succeeded.

    go test ./internal/router -run TestWorkIsUnsavedUntilItsCommitHasSucceeded
