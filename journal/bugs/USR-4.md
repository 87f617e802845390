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
