# NEW-420. A guest that answers before each exit spends more than three ids

## How it showed

The independent checker found it with the probe of `check.sh`, in [the run with seed 100606](../promises-check.md), with no fault.
A guest was saved with a timer that made it exit within about 20 ms of every later wake. At its first wake it answered one request
before the timer ran. The next three requests each got `interrupted`, and all later ones got `not_delivered`.
So four ids were spent, where promise 20 allows three. Nothing was hidden: there were three rollbacks, and `lost` listed all four seqs.

## Cause

The node counts exits, and not ids. Only after the third exit from a checkpoint does it watch the guest before it delivers a request.
Until then it delivers as many requests as the guest lives to take. The text of [api.md](../../docs/api.md#sleep) says "three exits",
and said so when the promises were listed, so the system did what that document says. The list and the probe ask for more.

## Fix

It is open, because no fix is possible for the promise as it is listed. Take a guest that answers every request, and exits some time after each wake.
Until its first exit, nothing tells it from a sound guest. A node that delivers a fourth request before that exit has spent four ids, since an id is spent
at its delivery. So to keep the promise, a node would have to hold the fourth request of every guest until it had exited, and a sound guest would never get it.

To watch every woken guest for a second before its fourth request would pass the test, whose guest exits after half a second. It would miss a guest that
exits after two, and would stall every wake that is followed by four requests. To watch after the first exit would spend fewer ids, but would not bound them.
We have done neither. The bound of three does hold for a guest that exits before it answers.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAGuestThatAnswersBeforeEachExitSpendsAtMostThreeIDs

Its guest exits half a second after each wake. In three runs it had spent 5, 15 and 17 ids by its first exit.
On a machine so busy that few requests fit in that time, it may not show, as happened at a load of over 500.

## Cost

None so far.

## Review

A second reader agrees. Until its first exit, such a guest cannot be told from a sound one, and promise 20 counts the ids that are spent before that exit too.
So any node that serves a sound guest a fourth request breaks the promise as it is listed.
