# NEW-742. A new actor had an uptime of minutes

## How it showed

`/proc/uptime` of a new actor said 25 s, and once 529 s.

## Cause

There were two. A spare sandbox's clocks began when it was started. And an actor of a warm template counted the time since that template was made, as if it had slept through it.

## Fix

Patch 0247 starts the clocks at the boot, and leaves out the time for which a template was stored. A fork, or an actor of a snapshot, still goes on with its source's uptime.

## Test

    go test ./internal/sandbox/gvisor -run TestUptimeCountsFromANewActorsStart

## Cost

The boot clock of a warm template's program no longer shows how long the template was stored. The wall clock does.
