# RCD-3. On a full store, a request behind a snapshot was refused with no word of the store

## How it showed

A model that checked a record of clients' requests found it. Its refusal said only that earlier requests were still waiting.

## Cause

The router knew a cause only if a node had turned the first request back. A pause, a fork or a reboot that waited for its save reported none.

## Fix

While such a call waits, its node reports the store's latest refusal, and the router gives that to the requests behind it. Three other texts that the records had on a full store have no script, and were not traced.

## Test

    go test ./internal/router -run BehindAFork

## Cost

The nodes' protocol has one more field.
