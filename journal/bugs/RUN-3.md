# RUN-3. A delivered request got no answer while the registry had no quorum

## How it showed

Two members were stopped while a guest worked on a request. The client had nothing after 90 s.

## Cause

An answer waited at the gate for as long as its exchange lived, which is an hour.

## Fix

After 30 s at the gate, the node asks the registry (`internal/node/quorum.go`). If that is silent for 30 s more, the client gets 504 `unconfirmed`, or its stream is broken off.
The incarnation goes on, so nothing is rolled back, and a repeat gets the kept answer. If the answer names timers, only its client is let go, and the timers are still set and dropped.

## Test

    go test ./test/scripts -run TestADeliveredRequestIsAnsweredWithoutAQuorum

## Cost

A stream that has bytes to send no longer outlives a loss of the quorum that lasts for over a minute.

## Review

A second engineer found that an answer which set a timer still waited without limit. If the registry fell silent a little later, the exchange was ended, and the timer that the guest had replaced was never dropped.
Both are mended: the client gets `unconfirmed`, and the exchange goes on without it. Each delivered request costs one more goroutine, which was not measured.
The wait for the catalog that [REG-10](REG-10.md) added had no limit either while the registry was silent, and now has the same one.

    go test ./internal/router -run 'TestAnAnswer.*IsUnconfirmed'
