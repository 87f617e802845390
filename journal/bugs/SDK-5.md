# SDK-5. Behind a proxy, a cut link can hide a rollback from an E2B client

## How it showed

A model that tested the clients found it. A node crashed, and the link from the proxy to the client lost packets during the client's next call. Its later calls read the old file with no error.

## Cause

The router counts a client as told once its TCP peer has acknowledged the error. Behind a proxy, that peer is the proxy.

## Fix

It is open, and no fix is possible while the SDK is unchanged and its calls go on after the error. Take two runs: in one the client reads the error and calls again,
and in the other the proxy's answer is lost, and the client times out and calls again. The SDK echoes nothing from an answer, so the router gets the same bytes in both, and must act alike.
To tell N times only moves the fault to N lost answers, and fails programs that repeat a call once. To refuse until the client connects again breaks every program that goes on after the error.
A balancer that passes TCP on, as one that forwards packets does, has no such gap.

## Test

    go test ./test/knownissues -run TestAProxyHidesNoRollback

## Cost

None.
