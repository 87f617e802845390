# NEW-206. One actor that could not come back into RAM held up all others

## How it showed

A review of [NEW-100](NEW-100.md) found it. A large parked actor needed the RAM of another whose save had failed.
Smaller actors that fitted in the free RAM were then kept out: returns for as long as the save failed, and wakes for 30 s at a time.

## Cause

The actor that has waited longest has the free RAM kept for it. Since NEW-100 it waited without a limit, even if no room could be made.

## Fix

No room is kept for a return that cannot fit until a failed save succeeds. It keeps its place in line, and its holds do not end.

## Test

    go test ./internal/policy/schedule -run TestAReturnThatAFailedSaveKeepsOutHoldsUpNoOther

It failed before the fix.

## Cost

None.

## Review

It was read, and not run again. The rule applies only while some actor's save has failed, and only to a return that cannot fit without that actor's RAM. No fault was found.
