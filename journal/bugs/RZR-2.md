# RZR-2. A forwarded client's reset never reached its server, if it came during a slow pause

## How it showed

A model that tested the relays' resets found this. Thirty connections went through `torpor actor forward`, while three pauses each waited 10 s for open streams.
Of 18 clients that reset, the servers of 6 heard nothing, and their `tunnel` programs ran on. Another run showed the same. With no pause, or with quick ones, every reset arrived.

## Cause

A reset is passed on by killing the `tunnel` program. That call queues behind a pause, and `Run` gave it up after 5 s. The fix of [LIB-4](LIB-4.md) had no part in this.

## Fix

`Run` still returns after 5 s, but the kill goes on, for as long as any other call may. It expects the actor's count of rollbacks, so it cannot hit a process of a later boot.

## Test

    go test -run TestTheKillOfAnAbandonedCommandOutlastsAPause ./client/agent

## Cost

A call can outlive `Run` by up to 5 minutes. A program that exits meanwhile takes the call with it, as one that is killed does.

## Review

Another model repeated the case, and every reset arrived. By reading, the late kill is bound to the actor's uid, so it cannot reach the next actor of the same id.
