# NEW-401. A pause that a client had given up could end a later hold

## How it showed

[NEW-287](NEW-287.md) named the gap, and the reviewer of the request path showed it. A router froze with a pause in its queue. The client ended
the series, paused the actor through another router, and began work under a hold. The first router thawed, and its pause put the actor
to sleep. With no freeze, the hold lasted. That breaks promise 105.

## Cause

A router checked the series of a pause, a resume or a reboot only when the call joined its queue. The call could then run until its `Torpor-Wait`
was over, unless the router had seen its connection close. Tests have since shown that a late resume woke or moved an actor,
and that a late reboot ran again after a reboot with another id.

## Fix

Every attempt but a guest's request carries its series. The node checks that when a pause has its turn, before it wakes an actor for a resume,
and before it accepts a reboot. The router checks it before it ends the hold of a sleeping actor. The wake that follows a reboot,
and the pause that follows the growth of a disk, have the series of their call. The refusal is `unconfirmed`, as for a change of limits.

A node can freeze just after its check. The attempt is then bound to one fence, so it does nothing once the client's retry has succeeded.
A resume or a reboot that was never retried with success can still take effect then. Its client has been told that the outcome is unknown.

## Test

    go test ./test/requestpath -run TestAPauseOfAnEndedSeriesEndsNoLaterHold
    go test ./internal/router -run 'TestALate(Pause|Resume|Reboot)'

## Cost

Each such call of a retrying client makes one more read of the registry, and a move or a reboot makes two. A call that waits while another client
of its token ends their series is repeated. The protocol between nodes is v6.

## Review

The reviewer read the change and the Go client's retries, and found no way for the calls of one token to end each other's series for ever.
The system test passed twice on a busy machine, and the router's tests 25 times. `TestNoLimitChangesInASeriesThatHasEnded` only sets its series in
the field's new place. It has the same actors and assertions, and is as strict.
