# KNO-9. An orderly stop lost a timer that a guest was about to set

## How it showed

A request took 12 s, and set a timer in its answer. The cluster was stopped and started meanwhile. The guest finished the request after its wake, no rollback was counted, and the timer never fired.

## Cause

A stop cut every request after 5 s, or 35 s if other nodes served, and saved it half done. The answer then went nowhere.

## Fix

A stop waits for a request that has not begun its response, as a drain does (`awaitedByShutdownLocked` in `internal/node/leave.go`). A timer's call is still cut, since it is made again.

It waits 30 s longer than before, or 10 minutes if other nodes serve and the client still waits. Otherwise one guest that hangs would keep a stop waiting for `--max-busy`, an hour.
A slower request can still lose its timer. That is [NEW-132](NEW-132.md), which has since removed the limit while other nodes serve.

## Test

    go test ./test -run TestAnOrderlyStopLosesNoTimerThatAGuestGoesOnToSet
    go test ./internal/router -run TestAStopWaitsForARequestThatHasNotBegunItsResponse

## Cost

A guest that hangs in a request makes a cluster's stop take 35 s, and one node's up to 10 minutes.

## Review

The fix at first waited for as long as the client did, so a guest that hung held a cluster's stop up for an hour. [NEW-195](NEW-195.md) bounded that.
The system test fails with the programs from before the fix.
