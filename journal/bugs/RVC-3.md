# RVC-3. A server that hung up at once held up its port's next request for a second

## How it showed

A model that reviewed the fix of [REC-6](REC-6.md) found it. Forty concurrent requests to a server that closed each connection unread took 5 to 6 s, where they had taken one.

## Cause

Each request waited until the guest had acknowledged a byte of the one before, or that had ended. After a hang-up, a request takes a second to end.

## Fix

The guest's close or reset ends that wait too.

## Test

    go test ./internal/sandbox/network -run TestAConnectionThatTheGuestHasEndedHoldsUpNoOther

## Cost

None.
