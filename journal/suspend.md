# The guest's clocks in a sleep

2027-01-05. Status: in use, as patch 0120.

A guest's monotonic clock ran on while it was frozen in RAM, and stood still while it was only in the store. So its timeouts depended on where its node had put it.
Now a freeze stops that clock as a restore does, and the boot clock and wall time move on in every tier.
The same patch lets a restore leave its guest frozen, so that a node can bring an actor into RAM without a worker.

    go test ./internal/sandbox/gvisor -run 'TestSleepIsLikeASuspend|TestAFrozenRestoreRunsNothing'

## The problem

In [our early experiments](early-experiments.md) with a real workspace, V8 (Node's JavaScript engine) made 9 full garbage collections inside
39 calls when the monotonic clock ran on during a freeze, and 1 when the clock was stopped. V8 took the freeze for idle time, and began to
collect just as the next request came. A program's own timeouts fired in the same way, but only if the actor had stayed in RAM.

## The options

| option | verdict |
|---|---|
| The monotonic clock runs in every tier | Not built. Every timeout that was pending would fire at each wake, together, in front of the request |
| The monotonic clock stands still in every tier, as in a laptop's suspend | Chosen. Programs are already written for that, and one that wants the real time has `CLOCK_BOOTTIME` |

The cost is that a guest which is always frozen at once never sees idle time, and so may never collect its garbage. The node has to give it
some idle time.

## How it works

gVisor stops the clock from a restore until the guest's tasks start. Patch 0120 enters that same state at a freeze, and leaves it at the
thaw.

Our prototype could not be saved while its clock was stopped, since a save ends by starting the timers again. But a node always freezes
first and saves afterwards. So the timers now stay stopped through a save. A save also notes the wall time, from which the next restore
works out the boot clock. The save must note the time of the freeze, or the boot clock would miss the wait between the freeze and the save.
The test has a case for each order.
