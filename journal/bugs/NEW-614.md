# NEW-614. With an egress header, a guest that closes its sending side gets no answer

## How it showed

The fourth tester of the clients found it, with no fault. A guest sent a whole request, closed its side, and waited. Its connection was closed with no answer, 4 times of 4.
With no egress header it is answered. The guest sees an error, so no answer is wrong.

## Cause

Go's HTTP server takes the end of a guest's bytes for a hang-up, and cancels the request.

## Fix

A hang-up looks the same to the proxy. To ignore both would keep a call to a model running, and billed, after its guest had given it up.
So the proxy passes the close on, in TLS and in TCP, and the server decides, as it does with no proxy. A reset from the guest still ends the call at once.

Go's client reports a request as written before it has flushed the last bytes, and reports nothing afterwards. So the close follows that report by a second at least.

## Test

    go test ./internal/sandbox/headerproxy -run 'TestAGuestThatClosesItsSideGetsItsAnswer|TestTheServerLearnsThatAGuestHasHungUp'

## Cost

A server learns up to a second late of a guest that hangs up in the first second of a call.
