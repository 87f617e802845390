# NEW-286. A deletion that the Go client had given up arrived late, and deleted the next actor of that id

## How it showed

The tester of the clients found it. A retrying client's link to one router was cut for 10 s. It deleted an actor through another router, and made a new one with the same id.
When the link came back, TCP delivered the first attempt, which deleted the new actor and its durable writes. That hit 22 of 80 clients. It breaks promises 9, 84 and 105.

## Cause

The client took every deletion for safe to repeat, but a deletion named only the id.

## Fix

A description of an actor has its uid in the header `Torpor-Uid`, and a deletion with `?uid=` finds no other actor. A retrying client reads the uid first.
Other calls can still arrive late: that is [NEW-287](NEW-287.md).

`TestTheClientRepeatsOnlyWhatIsSafe` loses one answer of a deletion. It now spares the read before it, so that it still loses that answer.

## Test

    go test ./test/front -run TestALateDeletionSparesTheNextActorOfItsID

## Cost

A deletion by the command line or a retrying client makes one more call, and waits while the actor cannot be described.

## Review

The first case was run again with a cut link, and 0 of 80 new actors were deleted. Every token that may delete an actor may also describe it.
`TestTheClientRepeatsOnlyWhatIsSafe` is as strict as before: it still loses the deletion's answer, and now checks that it did.
