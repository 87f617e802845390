# CHC-3. A scenario whose first crash never came was called too weak

## How it showed

CI failed `TestUnaidedScenarios/crash-in-move` with "none of 1 faults struck live work". The wait for its first crash had run out, which is [KE-34](KE-34.md) and is marked. No promise was broken.

## Cause

The fault of the harness. That round begins by killing the node on which the canary has unsaved work. The checker counts a strike only if such an actor is also called while the fault lasts.
A round whose fault had failed ended without that call. So the strike counted only if the load happened to have left other unsaved work on that node. The starved scenarios had the same gap.

## Fix

Such a round now calls the canary before it heals, as every other round does. The checker, the limits, the load and the seed are unchanged, and a run with no strike still fails.

## Test

    go test ./internal/lab/verify/faults -run TestTheCanaryIsCalledDuringAFaultThatWaitsInVain

We also played the real scenario with a crash at a step that its load never passes, and `-rate 0.3`. Without the fix it failed with CI's words. With the fix it passed, and 1 of 1 faults struck.

The seven scenarios with large guests or few processors, and `full-small-machine`, then passed 13 runs of 13 between them, one at a time, at a load of 50 to 230.

## Cost

None to the product.

## Review

A model that wrote none of this finds the scenarios **as strict.** The change acts only in a round that has already failed, and that round's error is still returned.
The call's own error is dropped, but it can only be a timeout, and the checker still judges each try. The fault lasts longer in the history by the time of that call. The test fails without the fix.

One gap is left, by reading. If an unaided scenario times out before its first fault, it fails as too weak, where a starved one plays its faults again. The plain scenario would fail at that step too.
