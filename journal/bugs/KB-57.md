# KB-57. Timers that wait for workers delay those that need none (open)

## How it showed

[NEW-144](NEW-144.md) left it. With a real registry and a stand-in for the router, 256 sleeping actors' timers were held, and an awake actor's did not fire in 4 s. It fires if those actors are awake. It was not run on a cluster.

## Cause

A node fires 256 timers at once, in the order of their times, and each keeps its slot until its actor is awake.

## Fix

None was built. More slots for awake actors would not do, since the node reads only the oldest due timers, and a larger crowd hides the rest.
A fair share for each token needs another order of the timers' keys, which is a change of the stored format, or reads of the whole backlog.

## Test

    go test ./internal/service/timer -run TestTimersThatWaitForWorkersDelayNoneThatNeedsNoWorker -v

## Cost

None.

## Review

A model that did not write it read the helper that the marked test shares with `TestGuestsThatAreSlowToAnswerTheirTimersDelayNoOther`. That test keeps its crowd, its 3 minutes and its assertion.
The marked test's 4 s decide only whether the bug shows. Both passed three times on two cores.
