# NEW-40. An idle registry passed the check after a copy of it had worked, and its actors could not be woken

## How it showed

The folder of an idle lone node was copied. The node idled for 40 s more, and was killed. The copy was started on the same store, confirmed a durable write,
and was stopped. The original then started without a rebuild. Its actor's head had been collected, so the write was lost and the actor could not be woken.

## Cause

An idle writer uses up a claim each second, and raises the mark without a segment. So the original's claims and revisions were ahead of all that the copy had put.
The check took the copy's segments for its own past, and found the segment of its mark below them.

## Fix

Nothing lasting changes between a mark's `Logged` and its `Reached`. Each segment and snapshot now names the revision of its latest change.
If that lies in this range, the change is another registry's, and the check says that this one is behind. A lone node then rebuilds.

## Test

The real case above ends with a rebuild now, and keeps the write. Fourteen power cuts after the fix caused no needless rebuild.
Both cases of the test failed before the fix. In the second, a snapshot has replaced the copy's segments.

    go test ./internal/catalog -run TestARegistryThatWasIdle

## Cost

An object's header has a new field, `Changed`. The check reads nothing more.
