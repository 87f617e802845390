# DSG-2. A rebase's trial acknowledged a job that was then in no file

A model that reviewed the design suspected it, and a model that tested the operator's tools showed it.

## How it showed

At its start a guest took a job from a queue, appended it to a kept file, synced, and acknowledged it. Each rebase lost one job, and a refused one counted no rollback.

## Cause

The trial had a gate of its own, which checked only the fence. Its files were always thrown away.

## Fix

[The trial is a guest of the halted incarnation.](../trial.md) Nothing that follows a sync leaves it. If it has called out before that, a commit keeps its files, and a refusal counts a rollback.

The script that showed the bug also wants 409 for a command that acknowledges a job and only then exits, with that job in the old actor's file. That half cannot pass: nothing tells such a command
from a sound one until the acknowledgement has left, and from then on the old memory and the new file cannot both be kept. That rebase now stands, with `"started": false`, and the job is in the file.

## Test

    sudo make test TESTS='-run TestARebaseLosesNothing ./test/backup'
    go test ./internal/router -run 'TestATrialConfirmsNothing|TestARefusedTrial'

## Cost

A command that syncs and calls out before it listens is tried only that far. One that calls out finds its trial's files at its real start, with any stale lock files.
