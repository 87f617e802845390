# KD-19. While its node was silent, a GET showed a sleeper as running, and an old epoch

## How it showed

A model that tried the suspected bugs on the real programs showed this. The node was frozen for one GET.

## Cause

The router fell back to the record after half a second, and did not say so. The record lags behind the node's log, and does not know of a sleep.

## Fix

A GET asks again until the node answers or loses its lease, after which the record is caught up from the log.
If its time runs out first, the answer has `stale`. So has a list's, at once, since one silent node must not hold up a page of a thousand actors.
The keepers could give the epoch, but nobody but the node knows the state.

## Test

    go test ./test/backup -run TestAGetIsRightWhileTheHolderIsSilent

## Cost

A GET of an actor whose node is silent takes up to 8 s, and no longer half a second.
