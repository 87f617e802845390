# NEW-614. With an egress header, a guest that closes its sending side gets no answer

## How it showed

The fourth tester of the clients found it, with no fault. A guest sent a whole request, closed its side, and waited. Its connection was closed with no answer, 4 times of 4.
With no egress header it is answered. The guest sees an error, so no answer is wrong.

## Cause

Go's HTTP server takes the end of a guest's bytes for a hang-up, and cancels the request.

## Fix

It is open, and no fix was tried. A hang-up looks the same to the proxy. To ignore both would keep a call to a model running, and billed, after its guest had given it up.
A fix must pass the close on to the server, and let the server decide.

## Test

    KNOWN_BUGS=fail go test ./internal/sandbox/headerproxy -run TestAGuestThatClosesItsSideGetsItsAnswer

## Cost

None so far.
