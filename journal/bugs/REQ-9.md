# REQ-9. A request for an actor that could not fit stopped every other wake

## How it showed

While a request for an actor of 600 MiB was held, a small actor was refused after 20 s, on a node with four free workers and 15 MiB in use.

## Cause

Smaller wakes went past a large one only if busy actors kept it out. Quiet actors were not counted, though they never leave the node.

## Fix

`Table.cannotFit` counts what every awake actor would still hold when lowered. A wake that cannot fit holds up no other. One that can gets its room, as in [KNO-7](KNO-7.md).

## Test

    go test ./test/requestpath -run TestAnActorThatCannotFitDoesNotHoldUpSmallOnes
    go test ./internal/policy/schedule -run TestAWakeThatCannotFitHoldsUpNoOther

The first shows the bug only while the holder is wholly quiet. The second depends on no timing.

## Cost

None is known.

## Review

A second engineer read the fix, and found no hole in it. No new attack was run. The reproduction is unchanged but for its mark.
