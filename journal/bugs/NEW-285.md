# NEW-285. With an egress header, an answer that was broken off looked whole to an HTTP/1.0 guest

## How it showed

The tester of the clients found it. A server sent half of an answer and reset its connection. `curl -0` in the guest printed the half and succeeded, in 5 of 5 tries. That breaks promise 58.

## Cause

An HTTP/1.0 guest gets no chunks, and the node's proxy closed its connection cleanly, with TLS's closing alert.

## Fix

The proxy resets such a guest's connection if the answer is not whole.

## Test

    go test ./internal/sandbox/headerproxy -run TestAnAnswerThatIsBrokenOffNeverLooksWholeToAnOldGuest

## Cost

None.

## Review

The first case was run again, and `curl -0` failed in 3 of 3 tries, as it does with no egress header.
