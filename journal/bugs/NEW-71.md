# NEW-71. A move makes a guest repeat a call, if the guest gets no processor for 2 s after the answer

## How it showed

The check of the promises broke `turns-go-on-and-repeat-no-call`, and so promise 112, with seed 70202 on ed2cad1. The load was about 390 on 32 cores.
In 2 of 31 turns a move was asked for 0.6 s after the witness had finished an answer. The guest then made that call again on its new node. Nothing was rolled back.

## Cause

This is inferred from the times, since the guest does not record why a call failed. One move ended 2.4 s after the answer, and the other 4.3 s after it.
A connection whose answer has ended stays in use for `afterEnd`, which is 2 s of the wall clock. The node does not ask whether the guest has run in that time.
The sleep then resets the connection, with the answer unread. That code is as it was in ecc1796.

## Fix

The network notes when the latest answer came after which the guest has not closed or reset its connection (`LastUnread`). That outlasts a connection which has ended in another way.
While an actor is to leave its node, such an answer counts as a call in use until the guest is stopped, with all its tasks blocked, by a stop that came after the answer. No clock decides that the guest has read it.

That also closes the hole that the review of [NEW-70](NEW-70.md) names. Besides, what a guest sends after a relay has closed is now dropped for 2 s, and not answered with a reset. So the node can tell a goodbye in TLS from an upload that goes on.

Two limits are left. A guest that gets no processor for 2 minutes, or until the deadline, is moved as before. And a guest that blocks on something else before it reads its answer passes for one that has read it.

## Test

    go test ./internal/router -run TestAMoveWaitsUntilTheGuestHasReadItsAnswer
    go test ./internal/sandbox/network -run 'TestAnAnswerStaysUnread|TestAGuestThatCloses'
    go test ./test -run TestAnIdleGuestWithAnAnsweredConnectionPutsOffNoMove

The first failed before the fix. It replaces `TestAnAnswerThatTheGuestHasNotReadStaysInUse`, which asked the network alone for what only the node can know.
The run that first showed the bug, at a load of 390, was not repeated.

## Cost

A guest that leaves an answered connection open, and computes without ever blocking, puts off a move until its deadline, or for 2 minutes after the answer. An idle connection under TLS already did that.

## Review

A second engineer broke the fix with a guest that is preempted. That is [NEW-190](NEW-190.md), which is fixed. The tests that replace the old one are as strict, and the first fails without the fix.

The cost was measured on real sandboxes, each with an answered connection left open, and with a `Torpor-Wait` of 10 s.
The move of a guest that computed succeeded after 10.2 to 10.8 s, since the wake gets a time of its own. Other requests to that actor wait meanwhile.
A pause of such a guest took 0.3 s. The move of one that woke every 10 ms took 0.2 s.

Three more limits were found by reading, and not shown:

- A guest that is stopped while its answer is still on the link passes for one that has read it, if its sentry then gets no processor for 2 s.
- So does a stopped guest that is continued for a request after the answer came, since that counts as a wake. It has at least run for long enough to begin a response.
- A stopped guest that is sent bytes for which no task waits puts off a move, as one that computes does.

## Since then

A checkpoint now [keeps unread bytes](../unread-bytes.md). That has replaced this guess at when a guest has read its answer, and the tests of that guess.
