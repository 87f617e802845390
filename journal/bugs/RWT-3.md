# RWT-3. A repeat that waited in vain for a checkpoint could get `unconfirmed` from a healthy node

## How it showed

A model that reviewed the tests saw `TestWithLogs` fail at a load of over 400. The repeat was told that its node could not be reached, where `not_delivered` was due.
The same test failed in the same way without logs, when its process was stopped for 0.6 s at a time.

## Cause

The node waited for the checkpoint until 400 ms after the request's deadline, a grace that is meant for wakes. The router gives up after 450 ms. So a delay of 50 ms lost the refusal.

## Fix

That wait ends at the deadline, or after 100 ms if that is later.

## Test

    go test ./internal/router -run TestARepeatWaitsForTheSyncInTheMiddleOfTheFirstAnswer

It now delays the refusal by 60 ms, and failed without the fix. The bug was not played on a real cluster.

## Cost

A repeat whose checkpoint is complete within 400 ms after its deadline is now refused, and must be sent again.
