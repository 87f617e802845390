# CI-2. A wake timer undid a pause that had answered 200

## How it showed

A model that studied the suite's failures by chance found it. `TestSDK` wanted `asleep` after a pause, and got `running`. On crowded cores, 5 of 546 pauses were undone at once.

## Cause

E2B's `connect` makes the wake timer due. A pause replaced that timer only after its release. Whoever had claimed the timer earlier, or claimed it in between, found the actor released and resumed it.

## Fix

A client's pause of a background actor replaces the timer before its release. A wake timer's resume checks that its timer is still there, after it has read the record, and the activation is conditional on that record.

We did not put the exact time in the release's own step. A guest with no work left has no timer then, and a crash before that step commits must still find one.

## Test

    go test ./internal/service/timer ./internal/router -run WakeTimer

Both new tests failed without the fix. `TestSDK` is unchanged.

## Cost

One more write to the registry in each pause of an E2B sandbox, and one more read in each wake by a wake timer.
