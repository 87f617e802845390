# NEW-742. A new actor had an uptime of minutes

## How it showed

`/proc/uptime` of a new actor said 25 s, and once 529 s.

## Cause

There were two. A spare sandbox's clocks began when it was started. And an actor of a warm template counted the time since that template was made, as if it had slept through it.

## Fix

Patch 0247 starts the clocks at the boot, and leaves out the time for which a template such as `base` was stored.
We first did that for every warm template. But a user's program may have read the boot clock there, and that clock is promised to move on with the wall clock.
So it is done only for a template that runs nothing but the guest agent.

## Test

    go test ./internal/sandbox/gvisor -run TestUptimeCountsFromANewActorsStart
    go test ./test/agent -run TestAnActorOfBaseHasJustBooted

## Cost

None.
