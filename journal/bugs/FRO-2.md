# FRO-2. A front that had stalled delivered a request long after its wait

## How it showed

A model that tested fronts and proxies found it. A request with a wait of 1 s was delivered after 6 s.

## Cause

The front counted from when its handler ran, and sent a call whose wait was used up with a wait of 0, which a router delivers to a ready actor.

## Fix

It counts from the kernel's time of arrival, and refuses a call whose wait is over, at the checks of [FRO-1](FRO-1.md), whose gap is left here too. It also takes the time that it has held a call into a sandbox off that call's 55 s.
E2B's other calls with no `Torpor-Wait` have nothing taken off, since the header would shorten a creation's wait for its base template.

## Test

    go test ./internal/front -run TestACallThatWasGivenUpDuringAStall

## Cost

A front refuses a call that it has held for its wait, or for 10 s if it names none. That includes a call into a sandbox, which a router would hold for 55 s.
