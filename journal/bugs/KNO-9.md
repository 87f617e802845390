# KNO-9. An orderly stop lost a timer that a guest was about to set

## How it showed

A request took 12 s, and set a timer in its answer. The cluster was stopped and started meanwhile. The guest finished the request after its wake, no rollback was counted, and the timer never fired.

## Cause

A stop cut every request after 5 s, or 35 s if other nodes served, and saved it half done. The answer then went nowhere.

## Fix

A stop waits for a request that has not begun its response, as a drain does (`awaitedByShutdown` in `internal/node/leave.go`). A timer's call is still cut, since it is made again.

If the request's client has gone, the stop waits only 30 s longer than before. Otherwise one guest that hangs would keep every stop waiting for `--max-busy`, an hour, with nobody to call that off.
Such a request, like one that outlasts `--max-busy`, can still lose its timer. That is [NEW-132](NEW-132.md).

## Test

    go test ./test -run TestAnOrderlyStopLosesNoTimerThatAGuestGoesOnToSet
    go test ./internal/router -run TestAStopWaitsForARequestThatHasNotBegunItsResponse

## Cost

A stop takes as long as the slowest request whose client waits.
