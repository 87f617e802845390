# KB-27. Commands and turns stand still while actors take turns in RAM

This bug is open. It is also KD-25, KD-47, KE-63 and KE-64, and is what [DR-3](DR-3.md) has left.

## How it showed

In the check of the promises, commands met their own alarm of 150 s, and turns ended 7 to 21 s late.
In the test below, twelve commands on a node with room for two stand still for up to 34 s. In the scheduler's test of random crowds, an actor waits up to 98 s to come back.

## Cause

A node lets in every wake in the end, however much unfinished work it has. Room is made for one actor at a time, and wakes get every other turn. So the wait grows with the number of busy actors.
We have not shown that this is what the check met.

## Fix

We gave the turn to an actor that had waited 5 s to come back, ahead of any wake. No command then stood still for 10 s.
But a wake waited for 45 s, and `TestEveryActorGetsItsTurnInRAM` failed with its first seed. That trades promise 111 for promise 275, so we undid it.

When busy actors need more RAM than their node has, one of the two must wait. A real fix would move busy actors to nodes that have room.

## Test

    KNOWN_BUGS=fail go test ./internal/policy/schedule -run TestWorkInProgressDoesNotStandStillForLong

## Cost

None so far.
