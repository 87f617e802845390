# DR-9. A timer of an undone request fires in the rewound guest, if the rewind's router dies

## How it showed

A model that reviewed the design foresaw it, and one that tested its suspicions showed it.
It killed the router in the middle of a rewind. The rewound guest, which had never set a timer, then got a call. That breaks promise 352.

## Cause

The node commits a rewind, and only the router removed the timers of the undone requests, afterwards.

## Fix

The commit puts those requests in the record's `Lost`. The node now looks there before it delivers a timer's call, and removes the timer instead.
The list of timers leaves them out too. That also goes for requests that a crash has undone.
The router still removes them, which spares the actor a wake.

The record has only the latest ranges, and moves them to a page once there are 32. If that happens between the router's death and the timer's time, the call still comes.

## Test

    go test ./internal/registry -run TestATimerOfAnUndoneRequestIsNeitherListedNorCalled

## Cost

None.
