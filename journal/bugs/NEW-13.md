# NEW-13. A guest could redirect its caller's API key to any host

## How it showed

A request to a sandbox's port had `X-API-Key`, and the filter kept the guest's `Location: https://example.com/`.
HTTP libraries drop `Authorization` when a redirect leaves the host, but they keep headers that they do not know.

## Cause

The filter of [SEC-2](SEC-2.md) looked only for redirects that lead back to Torpor.

## Fix

If a request has `X-API-Key` or `X-Access-Token`, a redirect to any other host is dropped.

## Test

    go test ./internal/gateway/api -run TestWhatTheFilterDropsAtEachEntry

## Cost

A program that wants such redirects must use the sandbox's host name or its traffic token.
