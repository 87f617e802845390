# RUN-1. Idle guests that sent a heartbeat kept every other actor from waking

## How it showed

Eight or nine guests that each posted a few bytes a second made a node of 1 GiB refuse every other actor, with its workers free.

## Cause

Each heartbeat renewed a hold. Only a quiet actor could be lowered, and such a guest is never quiet. Any actor that computed or streamed kept its RAM in the same way.

## Fix

Busy actors take turns in RAM (`internal/policy/schedule/crowding.go`). Those that have been there longest step aside: they are stopped, saved and lowered, and nothing brings them back until that is done.
Room goes alternately to a wake and to an actor that comes back, so neither starves the other. A guest that waits for its turn loses no hold meanwhile.

Lowering alone is not enough, since 60 sandboxes do not fit on such a node. So an actor that is only between two calls may be put to sleep there, and its node resumes it later (`internal/node/comeback.go`).
The actor's record says so (`GaveWay`). Any wake therefore goes on with its calls, and a pause calls the resume off.
Before the release the actor also gets a timer in the registry, so another node resumes it if its own is lost.

## Test

    go test ./test/scripts -run TestHeartbeatsKeepNoActorFromWaking
    go test ./internal/policy/schedule -run TestEveryActorGetsItsTurnInRAM
    go test ./test -run TestAgentsTakeTurnsInRAMAndRepeatNoCall
    go test ./internal/router -run 'TestAPauseKeepsAnActorThatGaveWayAsleep|TestBusyActorsTakeTurnsInRAM|TestAnActorThatSleptBetweenTwoCallsComesBack'

The second is a test of liveness over 100 random mixes of actors that wait, beat, compute and never answer.

## Cost

Only a node that is out of RAM pays. Each turn costs a save and a lowering, and a busy actor may stand still for many seconds. The script's 60 wakes took about a second each.
In the model, with 20 actors of up to 1.2 times the node's RAM, the slowest wake took 35 s and the slowest return 92 s. A resume between nodes has a new field, `Hold.CallsFor`, and a record has a new optional part.

## Review

A second engineer found two ways in which an actor that had given way never went on: its node was lost, or the wake that was to bring it back failed to start the guest.
Both are mended, by the timer `come-back` and by keeping `GaveWay` through such a wake. Each sleep of this kind now costs at least three more writes to the registry.
On three nodes of 640 MiB, with the machine at a load of 400, 48 such agents were all woken, the slowest in 16 s, and all went on with their calls.
A lone node was killed and restarted while nine agents slept in this way. All nine went on within a minute, with no rollback and no call repeated.
Sandboxes under real holds can still fill a node, which is [NEW-21](NEW-21.md).

    go test ./internal/router -run TestAnActorThatGaveWayComesBackWithoutItsNode
    go test ./internal/service/timer -run TestTheTimerOfAnActorThatGaveWayFiresUntilItIsNoLongerNeeded

## A bug that this fix caused

`TestNodeKeepsItsBounds` failed in one whole run of two, with 513 MiB of 512. We then ran it four times each on the old code and the new. The old code peaked at 422 to 448 MiB.
The new one peaked at 413 to 429 in three runs, and at 549 in the one run in which it set an actor aside.

A longer first turn made that rarer, and `TestARequestThatIsOnlySlowIsNotSetAside` keeps it so. [NEW-100](NEW-100.md) has the causes, and their fix.

## A test that was replaced

`TestAnActorThatGaveWayComesBackWithoutItsNode` failed twice on a busy machine. Its call had a wait of 2 s, and got `unconfirmed` in place of `not_delivered`.
If the wait ends within a wake, the node gives that wake 300 ms more, and the router listens for 450 ms. A node that is 150 ms late then leaves the router in doubt,
and `unconfirmed` is the true answer, which promise 5 allows. So the test was wrong.

The node's refusal now comes after seven failed wakes, which is as many as fit into 2 s. The test demands the same error, and also that those wakes were made.
With wakes that took a second to fail, in a process that was stopped again and again, the old test failed three times in six, and the new one never.

A second reader, who did not write the change, read it and accepts it. The old test demanded one of two answers that are both allowed.
What the test is for is checked as before: after failed wakes, the record and the timer still bring the actor back to its calls.
The router must still try again after each failed wake, and must not be left in doubt by one, or the error would be `unconfirmed`.
One thing is narrower. The refusal is now injected, so this test no longer sees a real deadline pass between failed wakes.
`deadline_test.go` checks a real deadline for a wake that is stuck, but not for one that fails.
