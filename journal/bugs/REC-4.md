# REC-4. One request with an issued token stalled a router that could not reach the registry

## How it showed

A model that checked a record of clients cut a router off from the registry. One request with an issued token then held up the admin's requests for another actor for 5 s.

## Cause

The request waited for a fresh list of revocations before it had its place in the router's order, and every later request waited for that place.
E2B's calls did the same while they read their sandbox's record.

## Fix

The order matters only within one actor. So the gateway tells the listener which actor a request is for, before anything can wait, and it then holds up only that actor's requests.
A call that takes no place in any order holds up none.

To check the token after the request has its place would have mended only Torpor's own API, and would have let a revoked token fill a queue.

## Test

    go test ./internal/gateway/listener -run TestARequestHoldsUpOnlyThoseForItsActor
    go test ./internal/gateway/api -run TestATokenThatWaits

## Cost

None.
