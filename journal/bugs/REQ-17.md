# REQ-17. A request with a large body was overtaken by a later one while its router was frozen

## How it showed

A router was stopped for half a second. A client sent a request with a body of 1,000,000 bytes, and another 300 ms later on a second connection. The second got the lower `Torpor-Seq`, in 8 tries of 8.

## Cause

A request counted from its newest bytes. The router's socket was full, so the rest of the body came only once the router read again.

## Fix

Before each read, the listener asks the kernel what waits in the socket. If 16 KiB or more have waited for 60 ms, the delay is the router's, and the request gets a reservation:
it counts from when its client had to stop, and later requests wait for the rest of it. See `internal/gateway/listener/reserve.go`.

## Test

    go test ./internal/gateway/listener -run 'TestALargeBodyKeepsItsPlaceAtAFrozenServer|TestAClientThatDoesNotSendTheRestLosesItsPlace'
    go test ./test/requestpath -run TestALargeRequestKeepsItsPlaceAtAFrozenRouter

## Cost

Each read of a request costs one more system call. After a router has fallen behind, one slow upload can hold its other requests up for four times as long, up to a second.
A client that needs longer than that for the rest loses the place, and counts from its last byte like any slow upload. So does one whose router is slow to read, but never by 60 ms at a time.

## Review

The order held, and the tests fail without the reservation. But a short delay could buy a whole second of everybody's time. That is [NEW-216](NEW-216.md), and is mended.
