# USR-4. One visitor of a preview got another's answer

## How it showed

A model that moved an app to Torpor as a new user would found it. Both had sent the same `Idempotency-Key`, path and body.

## Cause

The router took the app's header for its own request id, and the node replayed the first answer.

## Fix

Under a guest's own name the header is passed on, and the id is made up. See [previews](../previews.md).

## Test

    go test ./test/front -run TestNoVisitorOfAPreviewGetsAnothersAnswer

## Cost

A request under that name cannot be repeated safely, unless the app sees to it.

## The rest of its kind

By `E2b-Sandbox-Id` the key stays the request id, and only three known credentials were in the fingerprint. A guest may know its visitor by any header, so a list of credentials can never be whole.
The list is now turned round: the fingerprint has every header, cookie and trailer, the visitor's address and the host name, but for a few that belong to one attempt.

    go test ./test/front -run ByHeadersAnyDifference

The price is a 422, and no answer, for a retry that changes a header such as `X-Request-Id`, or goes to a router of another name. It is never run twice.
A host that is an IP address is left out, so that a client with a list of routers keeps its replay.
