# LOG-1. An earlier concurrent response replaces or cancels the timer of a later one

It is also REC-7.

## How it showed

A model that tested the core protocol found it, and so did one that checked a record of requests.
A guest with one thread got eight concurrent requests, and each response moved or cancelled one timer.
Five of eight guests then waited for a timer that no longer existed. That breaks promises 118, 119 and 122.

## Cause

Each response changed the timers by a compare-and-swap of its own, and whichever won last decided.
`Torpor-Keep-Awake` had the same mistake: an earlier `0s` could end a later hold.

## Fix

The guest's link notes when the first bytes of each connection come over it (`network/arrivals.go`). That is the order in which the guest wrote them.
Each incarnation has one writer of its timers (`node/timerwriter.go`), which applies responses in that order.
If an earlier response reaches it after a later one, it leaves out the names that the later has decided. Holds go by the same times.

| option | verdict |
|---|---|
| Order responses by their requests' seqs | A long poll is answered after later requests, and must be able to move their timer. |
| Order them as the node reads their headers | Each connection has its own goroutine, so two that come together are read in any order. |
| Keep the timers of all requests that overlapped | 900 polls would need 900 versions of one timer, and a long poll could cancel none. |
| **Order them on the link** | Chosen. The others were not built. |

A guest with threads can decide in one order and write in another. No node can see that, so the API's page tells it to write under its lock.
A first segment that the link drops, because it is full, counts from when the connection's next bytes come.

## Test

    go test ./internal/router ./internal/node -run TestTheResponseThatTheGuestWroteLastDecides
    go test ./internal/sandbox/network -run TestBytesArriveInTheOrderInWhichTheGuestWroteThem

## Cost

Each TCP segment from a guest costs a lock and a look in a map. That was not measured.
