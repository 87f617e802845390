# D15. A timeout with `keepMemory: false` ended a sandbox's processes early, after a wrong clock or an outage

## How it showed

A sandbox had an hour left on the service clock, but its end had passed on the wall clock. The next `connect` rebooted it.

## Cause

A timeout that pauses goes by the wall clock alone, since a pause loses nothing. With `keepMemory: false` the reboot that follows went by that clock too.

## Fix

The reboot happens only if the service clock has also reached the sandbox's end, to within the 3 s by which it may lag. Otherwise the sandbox resumes with its memory.
The pause itself still goes by the wall clock, so `getInfo` shows it on time.

## Test

    go test ./test -run TestTheWallClockAloneEndsNoProcessOfASandbox

## Cost

A `connect` or a `pause` of such a sandbox takes one more read of the registry, which was not measured.

## Review

A second engineer read the fix, and found no hole. If the service clock lags by more than 3 s, a sandbox keeps its memory, which loses nothing.
