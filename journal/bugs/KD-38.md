# KD-38. A `PATCH` that narrowed `allow_egress` opened an E2B sandbox's network

## How it showed

A model that tried the suspected bugs on the real programs showed this. A sandbox that was made with `allowInternetAccess: false` then reached a host.

## Cause

E2B's filter is kept among the list's entries, and a new list replaced them all. A fork, and a creation from a snapshot, did the same.

## Fix

A change keeps the filter unless it gives another, or comes from E2B's own call. We kept the filter in the list, since records, snapshots, exports and backups all store it there.

## Test

    go test ./internal/actor -run TestAChangeOfTheAllowedHostsKeepsTheFilter

## Cost

Only E2B's API can take a filter off.
