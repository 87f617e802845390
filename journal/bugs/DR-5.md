# DR-5. A retirement's proof skipped the cold packs that a restore had put on store servers

## How it showed

A model that reviewed the design found it, and another showed it. The three servers with a fork's inherited packs were retired with no `--accept-loss`, and the fork was lost.

## Cause

The proof took every pack with a cold name to be in the bucket.

## Fix

In a cluster whose generation shows that it may have been restored, the proof treats such a pack as any other. To do that in every cluster would have let an outage of the bucket hold up more retirements.

## Test

    go test ./internal/admin/storecheck -run TestAPackOfAnotherGroupIsOnlyLookedFor

## Cost

A restored cluster that has a new cold tier reads from its bucket in each proof.
