# NEW-80. Large metadata made the signed URLs of other sandboxes fail

## How it showed

A review found that the search for a signed URL tried only as many of the newest sandboxes as fit in 1 MiB, and not 2,000. About 65 with large metadata, of any tenant's, were enough.
A sound URL for a sandbox that this router had not served then got 401.

## Cause

The fix of [SEC-4](SEC-4.md) ends a page after 1 MiB, and the search read one page.

## Fix

It follows the pages, and keeps only the grants of each.

## Test

`go test ./internal/gateway/e2b -run TestLargeMetadataHidesNoSandboxFromASignedURL`

## Cost

The search reads as much as it did before that fix. Speed was not measured.
