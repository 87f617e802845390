# KB-38. A prompt with no line end is held back on a host with egress headers (open)

## How it showed

[NEW-14](NEW-14.md) named it as its cost. In a test of the proxy, `login: ` reached the guest only when the server closed its answer, an hour later. It was not run on a cluster.

## Cause

The node holds back the last bytes that could begin any key, until more come.

## Fix

None is possible while no part of a quoted key may reach the guest. A prompt looks just like a quote that has stalled.
A time limit gave the guest all but a byte of the key, in NEW-14. To hold back only what matches the key would let the guest test its guesses.

## Test

    go test ./internal/sandbox/headerproxy -run TestAPromptWithNoLineEndReachesTheGuest -v

## Cost

None.
