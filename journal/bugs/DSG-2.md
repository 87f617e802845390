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

## A second reader

A model that had not written the fix found the test as strict as the script in what was promised: no job that was synced and acknowledged is in no file.
The test has the script's two commands, and checks that after each. It reads the file by a rescue, so a crash loop hides nothing. It also checks the rollback of a refusal, which the script only printed.
If the gate let a sync's traffic out again, its last case would get 409, and fail.

The 409 was only the script's way to reach a refusal. So the finder's script cannot set its scene on the fix. The reader played a variant that also takes `"started": false` for that command, reads the file by a rescue, and fails if no job was acknowledged.
That holds on the fix, and still shows both lost jobs on the last release.

The fix does narrow another promise, that a command which does not listen costs the actor no memory. The snapshot has that memory, and the manual and the changelog say so.

No acknowledged job was lost with `O_DSYNC`, `sync()`, a child's sync, or a connection that was opened before the sync.
