# LIB-2. A call for an earlier actor of an id hid the present one's rollback

## How it showed

A model that tested the clients found it. An actor was deleted and made again, and one call of the old `Session` got `not_found`.
After a crash, the retrying client read the new actor's old contents with no error.

## Cause

Any request's `not_found` made the client forget the id's count of rollbacks, even if the request had named the uid of another actor.

## Fix

The client keeps the count if the request has a `Torpor-Uid`.

## Test

    go test ./client -run TestACallForAnEarlierActorOfAnIDHidesNoRollback

## Cost

If somebody else deletes an actor that has had rollbacks and makes it again, the client may get one `state_lost` for the new actor.
That was so already, unless a call had come between the two.

## Review

Another model repeated the case with a killed node. The next read was refused, and the calls after it went through.
