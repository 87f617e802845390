# NEW-411. Timers that crashes leave behind count towards a guest's limits

This bug is open.

## How it showed

The author of [NEW-313](NEW-313.md) foresaw it, and its reviewer showed it on a real cluster. A guest set its 64 timers and exited before the save, again and again, with a checkpoint between the crashes.
Each crash left 64 more versions. At 384, its response got `Torpor-Timer-Error: too many changes to the actor's timers have waited for a checkpoint`. That breaks promise 124.
Without the checkpoints in between, there were never more than 128, and nothing was refused. A name that only a crash has left also counts among the 64.

## Cause

A version counts as remembered by every checkpoint from its epoch on, though a crash may have undone it. Only a response that names it, and is saved, removes it.

## Fix

There is none yet, for lack of time. The step that follows a crash knows which epochs it has undone, and could drop the versions that were set in them.
Meanwhile a guest can always cancel its timers, and can then set them again. Those that were left also go when they fire.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestTimersThatCrashesLeaveBehindKeepNoneFromBeingSet
