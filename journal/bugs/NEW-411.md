# NEW-411. Timers that crashes leave behind count towards a guest's limits

## How it showed

The author of [NEW-313](NEW-313.md) foresaw it, and its reviewer showed it on a real cluster. A guest set its 64 timers and exited before the save, again and again, with a checkpoint between the crashes.
Each crash left 64 more versions. At 384, its response got `Torpor-Timer-Error: too many changes to the actor's timers have waited for a checkpoint`. That breaks promise 124.
Without the checkpoints in between, there were never more than 128, and nothing was refused. A name that only a crash has left also counts among the 64.

## Cause

A version counts as remembered by every checkpoint from its epoch on, though a crash may have undone it. Only a response that names it, and is saved, removes it.

## Fix

The record lists the requests that crashes have undone, and no checkpoint remembers a timer that one of those set.
So each response that names a timer first removes all such timers, of any name (`AddGuestTimers`).

## Test

    go test ./internal/router -run TestTimersThatCrashesLeaveBehindKeepNoneFromBeingSet

## Cost

None.

## Review

By reading, a seq is in `Lost` only if it was delivered after the cut of the head, also after a rebuild, so no timer that a guest remembers is removed.
The test passed 25 times on a busy machine.
