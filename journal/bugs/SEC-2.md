# SEC-2. A guest could redirect its caller to the API, and so delete another actor

## How it showed

An admin's program sent `DELETE` to a guest, and followed its 307 to `/v1/actors/victim`. The guest used two `Location` headers, which `fetch` joins, or answered on an E2B sandbox's port.

## Cause

The filter judged each `Location` alone, and only Torpor's own API had it. E2B's ports had another filter, for browsers, and an upgrade passed neither.

## Fix

`answerFilter` takes the head of every guest's answer, at every entry, and also that of an upgrade. It drops a `Location` or a `Refresh` that comes twice, or leads to either API, or to another E2B sandbox's host name, where a token opens that sandbox.

## Test

    go test ./test/hostile -run 'TestTwoLocations|TestAnE2BPortCannotRedirect'
    go test ./internal/gateway/api -run TestWhatTheFilterDropsAtEachEntry

## Cost

The head of each answer is copied once more, which was not measured. A sandbox cannot redirect a browser to another sandbox, nor to a host whose name is not spelt in ASCII.

## Review

A second engineer found no way back to either API. But a redirect to another host took the caller's API key along, which is [NEW-13](NEW-13.md), and is mended.
