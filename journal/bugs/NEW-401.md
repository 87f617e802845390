# NEW-401. A pause that a client has given up can still end a later hold

## How it showed

[NEW-287](NEW-287.md) named the gap, and the reviewer of the request path showed it. A router froze with a pause in its queue. The client ended
the series, paused the actor through another router, and began work under a hold. The first router thawed, and its pause put the actor
to sleep. With no freeze, the hold lasted. That breaks promise 105.

## Cause

A router checks the series of a pause, a resume or a reboot only when the call joins its queue. The call may then run until its `Torpor-Wait`
is over, unless the router has seen its connection close. Only the pause has been shown. By the code, a late resume could wake or move
an actor, and a late reboot could run again after a reboot with another id.

## Fix

It is open, and no fix has been tried. The attempt should carry its series, as a change of limits does, and the node should check that
when the call's turn comes.

## Test

    KNOWN_BUGS=fail go test ./test/requestpath -run TestAPauseOfAnEndedSeriesEndsNoLaterHold

## Cost

None so far.
