# KJ-7. Through E2B's API or a preview, a write overwrote one that came later

## How it showed

Two models, which tested the clients and the suspected bugs, stalled one of two routers for a second. Its write ran after one that had reached the other router 500 ms later, and both succeeded.

## Cause

Every such request was marked as one that may be passed, since neither the SDK nor a browser sends it again. A call to the guest agent was also dated by when the router got round to it, and not by its last byte.

## Fix

Only a request that reads may be passed: `GET`, `HEAD` and `OPTIONS`, and the guest agent's `List`, `Stat`, `ListDir` and `Connect`. Any other is refused as not run. A call is dated by its connection.

We first mended only the mark. The script for E2B's API still showed the bug, which is how we found the date.

## Test

    go test ./internal/gateway/e2b -run Passed

Both scripts now hold. An upload of over 4 MiB takes its place in the order with its first part.

## Cost

A program that sends calls at once through several routers can get `RateLimitError` when one of them stalls for 50 ms or more. A preview's visitor gets 503. The call has not run.
