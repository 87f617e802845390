# NEW-648. `connect` did not end a pause that a node with a fast clock had begun

## How it showed

The reviewer of [NEW-342](NEW-342.md) suspected it, and a test of the registry then showed it. A node whose clock is past a sandbox's timeout pauses the sandbox,
suspends its guest's timers and puts off its wake. After a `connect` through a node with the right time, neither was due. That breaks promise 156.

## Cause

The timers were set again only if the timeout had changed, and the wake only if the connecting node's own clock took the sandbox for paused.

## Fix

Any change of a running workspace now looks whether its timeout has fired already, or a timer is suspended. If so, it frees the timers, makes the wake due and sets the timeout again.
Until that change, the sandbox is called running and stands still: that is [NEW-649](NEW-649.md).

## Test

    go test ./internal/registry -run TestAConnectEndsThePauseOfAFastClock

## Cost

There is no further read or write. A node whose clock is still fast pauses the sandbox again.

## Review

The test passes. On a real cluster with right clocks, a new timeout did not wake a sleeping sandbox, paused it in time, and a `connect` ended that pause. A fast clock was not tried there.
