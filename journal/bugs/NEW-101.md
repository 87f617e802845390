# NEW-101. A node could stay over its bound for as long as its actors were busy

## How it showed

The audit's inventory read these among the admitted ways to pass `--node-memory`:

- A guest under a hold went on changing pages while nothing could be saved or spilled. At 4 MiB a second, that is 14 GiB in an hour.
- Large requests and idle connections took RAM from the actors' part, and busy actors gave none up.

It also listed, as R5, that spilled pages are outside `--node-cache` and could fill the node's disk.

## Cause

A busy actor left RAM only for a wake or a return, and one whose save had failed was never stopped.

## Fix

An actor that has grown, and whose last save failed, is stopped while its node is over the bound. It stays `waiting`, and its holds do not end meanwhile.
The one exception is a request that has not begun its response, since the next save waits for that.

If the node stays over its bound for 15 s, for any reason, busy actors step aside until it fits or only one is left.
We did not set room aside for requests and connections. Their limits add up to 416 MiB, which is nearly all that the guests of a node of 1 GiB have.

R5 needed no change. Spilled pages are the only copy of unsaved work, so they are no cache, and they stop short of a full disk.

## Test

    go test ./internal/policy/schedule -run 'TestEvenTheLargestActorStopsGrowing|TestActorsThatCannotBeSavedStopGrowing|TestBusyActorsMakeRoomWhenTheirPartShrinks'
    go test ./internal/policy/lifecycle -run TestAGuestThatCannotBeSavedIsStoppedOnlyIfASaveCanFollow
    go test ./internal/storage/checkpoint/overlay -run TestSpilledPagesLeaveRoomForTheStore

These test the decisions. No test has a real guest write on a full store until its node reaches the bound.

## Cost

On a node that is over its bound, a growing actor stands still until the store takes saves again. An actor that is larger than the bound takes turns with the other busy ones.

## Review

A second engineer took out each of the two rules in turn, and saw its test fail. An actor that cannot be saved could hold up others that had room, which is [NEW-206](NEW-206.md).
