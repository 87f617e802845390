# CLI-3. A handle hung if its sandbox was resumed while it was being saved

## How it showed

A command that held 400 MiB slept for 80 s, so its sandbox was put to sleep. A `resume` came during the save. The command ended on time, and its handle never did.

## Cause

A freeze ended the stream, and its router then waited for the actor's record to show a wake. A resume before the release thaws the guest in the same incarnation, which changes nothing in the record.

## Fix

The node keeps the router's request open after the freeze, until the incarnation ends or the guest is thawed. Only in the first case does it say that the actor is asleep. In the second, the router resumes the stream as after any cut, in about 3 s.
That covers every kind of thaw, such as the one after a pause whose save has failed.

The node used to keep such a guest awake until its next request. That rule is gone.

## Test

    go test ./internal/router -run TestAStreamIsToldOfASleepOnlyIf
    go test ./test/e2b -run TestHardCases/resume-during-a-save

## Cost

A stream's request between two nodes lasts until the release, and not only until the freeze.

## Review

The unit test fails without the fix. A kill, a crash, a reboot, a failed save and a slow client were followed through the code: each ends the incarnation or passes through the thaw.
The system test now makes a new sandbox if it misses the save, and checks the same things as before.
