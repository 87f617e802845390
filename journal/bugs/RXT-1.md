# RXT-1. A test of holes can fail on a swamped machine (open)

## How it showed

`TestABusyServerFreesPacksWithoutAVacuum` failed once, at a load of 380 on 32 cores, for a model that worked on the store. The suite starts no test on so busy a machine.

## Cause

The test deletes packs inside `Eventually`, which rests for twice as long as each try took. If a try takes over 300 ms, the server rightly counts as quiet, and vacuums the holes that the test waits for.
A model that reviewed the store added 500 ms to each try, and the test failed.

## Fix

None was made. A loop with no rest would triple the margin, and still depend on time. The vacuum's checks would need a clock that the test controls.

## Test

    go test ./internal/storage/store/repair -run TestABusyServerFreesPacksWithoutAVacuum

## Cost

None.
