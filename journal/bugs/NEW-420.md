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

It is open, and no fix has been tried. At the first wake the node cannot know that the guest will exit. So to keep the promise to the
letter, it would have to watch every woken guest for a second before its fourth request, and that would still miss a later exit.
To watch after the first exit would spend fewer ids, but would not bound them.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAGuestThatAnswersBeforeEachExitSpendsAtMostThreeIDs

Its guest exits half a second after each wake. In three runs it had spent 5, 15 and 17 ids by its first exit.
On a machine so busy that few requests fit in that time, it may not show, as happened at a load of over 500.

## Cost

None so far.
