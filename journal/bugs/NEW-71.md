# NEW-71. A move makes a guest repeat a call, if the guest gets no processor for 2 s after the answer

## How it showed

The check of the promises broke `turns-go-on-and-repeat-no-call`, and so promise 112, with seed 70202 on ed2cad1. The load was about 390 on 32 cores.
In 2 of 31 turns a move was asked for 0.6 s after the witness had finished an answer. The guest then made that call again on its new node. Nothing was rolled back.

## Cause

This is inferred from the times, since the guest does not record why a call failed. One move ended 2.4 s after the answer, and the other 4.3 s after it.
A connection whose answer has ended stays in use for `afterEnd`, which is 2 s of the wall clock. The node does not ask whether the guest has run in that time.
The sleep then resets the connection, with the answer unread. That code is as it was in ecc1796.

## Fix

None was tried. While an actor is to leave its node, those 2 s could begin only once its guest has blocked, and end early if it closes the connection.

## Test

    KNOWN_BUGS=fail go test ./internal/sandbox/network -run TestAnAnswerThatTheGuestHasNotReadStaysInUse

It shows only that the call stops being in use while it is unread. A fix in the node would need a test there instead.

## Cost

Not measured.
