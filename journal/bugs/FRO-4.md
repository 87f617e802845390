# FRO-4. Calls through a front hung if their router had become unreachable

## How it showed

A model that tested fronts and proxies found it. On a network that answers with "host unreachable", calls on kept links had no answer after 60 s.

## Cause

Only probes that timed out counted as silence. These failed at once, while the calls' own connections went on waiting.

## Fix

A probe that finds the host or its network unreachable counts as one that has timed out, and takes as long. Other failures still do not count: a name may be gone while its router stops in good order, and a lack of descriptors is the front's own.

## Test

    go test ./internal/front -run TestARouterIsSilentIfItIsUnreachable

## Cost

A router that is reachable again is used up to 2 s later.
