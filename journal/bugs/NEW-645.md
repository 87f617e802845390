# NEW-645. A request that the Go client has given up can run in the next actor of that id

## How it showed

A reviewer suspected it, and a proxy that holds a request back then showed it. A retrying client repeated that request, had its answer, deleted the actor and made
another with the same id. The first attempt then arrived, and ran in the new actor. That breaks promise 105.

## Cause

A request for a guest has no series ([NEW-287](NEW-287.md)), since its id keeps a late attempt from running. But a new actor knows none of the old one's ids.
Timers and the wakes for holds are not affected, since they name the actor's UID.

## Fix

A retrying client sends the last revision of the registry that an answer has given it. A router refuses, as `not_delivered`, a request whose actor was created after that.
A client that still waits sends the request again with the refusal's revision, and an attempt that was given up dies. [revisions](../revisions.md) has the design.

The first fix had a client number its attempts, in `Torpor-Attempt`, and kept the number of the creating attempt in the record. The numbers of two clients cannot be compared,
so that did not protect an actor that another client or a fork had made. It is deleted, and records that have such a number are still read.

## Test

    go test ./test/front -run TestALateRequestSpares
    go test ./internal/router -run TestAnActorRefusesOnlyWhatWasSentBeforeItsCreation

## Cost

There is no further read or write for a client that has a revision. Its first request, and its first to an actor that another has just made, are sent twice.
