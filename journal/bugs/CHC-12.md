# CHC-12. A test's catalog moved if its writer lasted a second

## How it showed

`TestARebuildBelievesAJoinFileThatNothingContradicts` failed in a whole run of the suite. The rebuild refused, since three of the catalog's servers were not in its list. The log had "the catalog has moved".

## Cause

The scene needs three older servers that know nothing of three newer ones. Its writer usually ends within a second, which is when a writer first moves the catalog to five named servers.
On a slow machine it did, so two older servers knew of the newer ones, and the rebuild was right to refuse. With a sleep of 3 s in the writer's life, the test failed in that way at once.

## Fix

The test was wrong. Its writer now has a store that it does not move. With the same sleep, the tests that use that scene pass. Their checks are unchanged, and the scene is the one that a quick machine always had.

## Test

    go test ./cmd/torpor -run TestARebuildBelievesAJoinFile

## Cost

None to the product.
