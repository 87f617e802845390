# NEW-645. A request that the Go client has given up can run in the next actor of that id

## How it showed

A reviewer suspected it, and a proxy that holds a request back then showed it. A retrying client repeated that request, had its answer, deleted the actor and made
another with the same id. The first attempt then arrived, and ran in the new actor. That breaks promise 105.

## Cause

A request for a guest has no series ([NEW-287](NEW-287.md)), since its id keeps a late attempt from running. But a new actor knows none of the old one's ids.
Timers and the wakes for holds are not affected, since they name the actor's UID.

## Fix

It is open, and no fix has been tried. Each request could name a series, but that adds a read of the registry to every request of a retrying client,
and each lost answer would have all the requests of that token refused once. Or it could name the actor's UID, which the client would have to read first,
and to give up whenever another client has made the actor anew. Either changes the path of every request, and there was no time left to test that under faults.

## Test

    KNOWN_BUGS=fail go test ./test/front -run TestALateRequestSparesTheNextActorOfItsID

## Cost

Nothing has changed.
