# NEW-345. Two pauses or moves failed E2B's `files.list` of a small folder

## How it showed

The second tester of the clients found it. With a pause or a move about every second, 8 of 35 lists of 450 files failed with "the call
ran, but its answer was lost". [e2b.md](../../docs/e2b.md#sleep) said that a list is begun again 7 times.

## Cause

A list was begun again only if over 256 KiB of it had come. A smaller one had the four attempts of any call, and each cut uses two.

## Fix

A list is also begun again when those attempts are used up. A slow `files.remove` still fails after two cuts, with that error.

## Test

    go test ./internal/gateway/e2b -run TestASmallListIsBegunAgainSevenTimes

## Cost

None.

## Review

The tester wrote the fix. The reviewer of the request path only read it, and found no fault. A list changes nothing, it is never begun again
once the client has some of it, and the number of tries still has a bound.
