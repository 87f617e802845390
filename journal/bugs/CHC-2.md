# CHC-2. A move of the catalog failed if its servers stalled for 300 ms

## How it showed

A model that repeated the unit tests on a busy machine found it. `TestASetOfFourIsLeftOnceItsLostHalfRetires` failed in 1 run of 12, with "too few store servers", though all were up.

## Cause

A move's listings gave up each server that had been silent for 300 ms, even if they could not do without it. A cluster tries the move again later. The tests that move the catalog do not, so any of them could fail.

## Fix

A move lists as other callers do. That leaves silent servers behind if it can, and otherwise gives them 3 s.

## Test

    go test ./internal/storage/store/replica -run TestAMoveOfTheCatalogOutwaitsAShortStallOfItsServers

## Cost

With a frozen server, each of a move's listings can take up to 3 s longer.

## Review

A model read the fix, and found no fault. Its test passed six times of six on a busy machine. It can fail by chance only if the thaw comes over two seconds late.
