# NEW-1010. Half of a burst of E2B calls failed, where they should have queued

## How it showed

A tester made 200 forks of a sandbox, and ran one command in each, all at once, on two nodes of four workers on a busy machine. 100 threw `RateLimitError`, and 6 timed out.

## Cause

A call was held for 10 s, and then refused. Torpor's own clients send such a request again. E2B's SDK does not, though it would have waited for 60 s.

## Fix

A call into a sandbox is held for 55 s, unless it has its own `Torpor-Wait`. A longer default would only turn the refusal, which has a reason, into the SDK's timeout.
All 200 then answered, with a p99 of 38 s on six busy cores, and of 4.0 s on 32 quiet ones. A burst that needs more than 55 s still fails.

100 sandboxes that were created at once all answered a first command too, on 32 quiet cores. **Their p99 was 1.2 s with 32 workers, and 1.6 s with 8, which misses our target of 500 ms.**

## Test

    go test ./internal/gateway/e2b -run TestACallThatTheSDKDoesNotRepeatQueuesForAsLongAsItWaits
    sudo journal/storms/burst.py forks 200 2 4 3GiB    # and: creates 100 1 32 16GiB

## Cost

A call into a sandbox that cannot be woken at all takes 55 s to fail.
