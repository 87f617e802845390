# USR-5. A preview never got its app's own key

## How it showed

A model that moved an app to Torpor as a new user would found it.

## Cause

`X-API-Key` and `X-Access-Token` were dropped whatever they held. The other way, so were `Server-Timing`, `Idempotency-Key`, `Clear-Site-Data`, and harmless cookies and redirects.

## Fix

Only a value that this cluster has signed is dropped. See [previews](../previews.md).

## Test

    go test ./test/front -run TestAPreviewsHeadersAreItsOwnInBothDirections

## Cost

None.
