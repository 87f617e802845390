# NEW-645. A request that the Go client has given up can run in the next actor of that id

## How it showed

A reviewer suspected it, and a proxy that holds a request back then showed it. A retrying client repeated that request, had its answer, deleted the actor and made
another with the same id. The first attempt then arrived, and ran in the new actor. That breaks promise 105.

## Cause

A request for a guest has no series ([NEW-287](NEW-287.md)), since its id keeps a late attempt from running. But a new actor knows none of the old one's ids.
Timers and the wakes for holds are not affected, since they name the actor's UID.

## Fix

It is fixed if the same client creates the next actor, and otherwise it is open.

A retrying client numbers its attempts, and sends the number in `Torpor-Attempt`. An actor's record keeps the attempt that created it.
A router refuses, as `not_delivered`, a request that the same client numbered before that. It uses the record that it reads anyway.
A client that still waits for the request sends it again with a higher number, and it then runs.

The numbers of two clients cannot be compared. So this does not protect an actor that another client has created, nor a fork, whose record names no attempt.
Two other designs would, and neither has been built. Each request could name a series, but that adds a read of the registry to every request of a retrying client,
and each lost answer would have all the requests of that token refused once. Or it could name the actor's UID, which the client would have to read first,
and to give up whenever another client has made the actor anew.

## Test

    go test ./test/front -run TestALateRequestSparesTheNextActorOfItsID
    go test ./internal/router -run TestAnActorRefusesOnlyWhatItsCreatorSentBeforeItsCreation
    KNOWN_BUGS=fail go test ./test/front -run TestALateRequestSparesAnActorThatAnotherClientHasMade

The last shows the part that is open.

## Cost

There is no further read or write. The record of an actor that a retrying client has created is about 12 bytes longer, and an older Torpor refuses to read it.
The protocol between nodes is v7. A request that is under way while its own client creates the actor may be sent twice.

## Review

The change was read, and no fault was found. Each attempt is sent with a copy of its header, so a late one keeps its number, and no guest sees that header.
The tests of `client`, `internal/gateway/api` and `internal/node/peer` pass under the race detector.
