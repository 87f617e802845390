# REG-18. A rebuild set the service clock back, so sandboxes outlived their timeouts

## How it showed

The service clock fell from 24 h to 0 in a rebuild. After a `connect` with a timeout of 5 minutes, a sandbox was due for deletion in 24 h.

## Cause

Only snapshots had the clock, but segments had each sandbox's end on that clock.

## Fix

`FollowChanges` tells of the clock's latest value along with the next other change. So the catalog's clock is never earlier than a time that was read
from it for a change that the catalog has. A new writer reads the clock first, since the last one may have had no reason to put it.

A rebuild still loses the time since the catalog's last change, because an idle cluster puts nothing. No sandbox then has more time left than its own timeout.

## Test

    go test ./internal/catalog -run 'TestTheServiceClockDoesNotFallInARebuild|TestANewWriterPutsTheServiceClock'

## Cost

A segment may have one more small key, and each term and each snapshot takes one more read of the registry. Neither was measured.

## Review

A second engineer read the fix. The clock is the one lasting key that the mark does not wait for, so the fix of [NEW-40](NEW-40.md) leaves it out.
