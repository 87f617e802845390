# NEW-216. A client could turn a short delay of its own request into a second for everybody

## How it showed

It came with the fixes of [REQ-17](REQ-17.md) and [NEW-142](NEW-142.md), and was found by reading them.
A client sends `Expect: 100-continue` to a handler that needs 60 ms before it reads the body, as one may that resumes an E2B sandbox. The client then sends nothing, and all later requests at that router wait for a second.

## Cause

Every reservation was good for a second, however little the router had been late. A request for `/healthz` or `/readyz`, which need no token, could get one too.

## Fix

Later requests wait for at most four times as long as the router left the client waiting, and still for at most a second. Requests for those two paths hold up no other.

## Test

    go test ./internal/gateway/listener -run TestAShortDelayGivesAShortReservation

## Cost

After a delay of less than 250 ms, a client has less than a second to send the rest and keep its place. That is still more time than it would have had at a router that kept up.
A client that can make its handler slow can still hold the others up for four times as long again.

## Review

It was read, and not run again. A reservation keeps its first place, and one that has expired is not renewed. No fault was found.
