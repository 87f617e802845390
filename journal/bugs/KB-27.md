# KB-27. Commands and turns stand still while actors take turns in RAM

This bug is open for actors that have a call open. It is also KD-25, KD-47, KE-63 and KE-64, and is what [DR-3](DR-3.md) has left.

## How it showed

In the check of the promises, commands met their own alarm of 150 s, and turns ended 7 to 21 s late.
In the test below, twelve commands on a node with room for two stand still for up to 34 s. In the scheduler's test of random crowds, an actor waits up to 98 s to come back.

## Cause

A node lets in every wake in the end, however much unfinished work it has. Room is made for one actor at a time, and wakes get every other turn. So the wait grows with the number of busy actors.

The check's commands had another cause, which fits their sandboxes having been `asleep`. A running E2B sandbox gave way 2 s after its last request, unless it was computing, and then slept for 30 s.
So a command that prints and waits could get 2 s in every 32, though a client followed it. A model that worked on the scheduler showed that with E2B's SDK, in the first row below.

## Fix

A sandbox that has a stream open, and whose network was in use in the last 10 s, now takes turns in RAM of 2 s. It sleeps only if lowering frees too little, and then for 10 s.

Four commands each kept 230 MiB and printed for 10 s, on a node of 1 GiB. Each row is one run, on a busy machine.

| rule | longest gap in the output | longest wait for a first line | slowest command |
|---|---|---|---|
| Give way, as before | 30.5 s | 1.8 s | 43 s |
| Take the long turns of a request | 0.7 s | 11.5 s | 23 s |
| **Take turns of 2 s** | 12.7 s | 4.2 s | 37 s |

The second rule keeps a wake out for longer than the default wait, which breaks promise 160. `make check-promises` has not been run with the fix.

### A cap on the work in progress

We gave the turn to an actor that had waited 5 s to come back, ahead of any wake. No command then stood still for 10 s.
But a wake waited for 45 s, and `TestEveryActorGetsItsTurnInRAM` failed with its first seed. That trades promise 111 for promise 275, so we undid it.

When busy actors need more RAM than their node has, one of the two must wait. So a node now takes on work only up to twice its RAM, and [sends further wakes elsewhere](../grants.md). Promises 160 and 275 have changed so.
Actors that have an outbound call open do not count, so a crowd of those can still wait long for its turns.

## Test

    go test ./internal/policy/lifecycle -run TestACommandThatAClientFollowsSleepsOnlyAsALastResort
    go test ./internal/policy/schedule -run TestWorkInProgressDoesNotStandStillForLong
    KNOWN_BUGS=fail go test ./internal/policy/schedule -run TestWorkThatHasCallsOpenDoesNotStandStillForLong

[A second reader](../breaking-grants.md#the-changed-tests) found that the second of these passes because the node serves one short request in ten minutes, and gave the bug its mark back.

## Cost

A wake that needs the RAM of such a sandbox waits for half a second and a lowering, as the table shows.
