# NEW-612. With an egress header, an upload was cut short while the guest saw it succeed

## How it showed

The fourth tester of the clients found it, with no fault. A server answered 200 at once, and then read the body. The guest sent 200,000 bytes and got its answer,
and the server got 100,000. That breaks promise 115.

Our test for it found a second fault. If an early answer had no length, its end did not reach the guest until the guest sent more of its body.

## Cause

Go's HTTP client closes the connection when an answer ends, whether or not it has written the request. The proxy then read the rest of the body, and threw it away.

## Fix

The proxy itself closes a connection that carries a body. After a 2xx it passes the answer on, and goes on sending until the body has been written or the server closes.
A read of a body that nobody wants any more ends after a second.

## Test

    go test ./internal/sandbox/headerproxy -run 'TestAnUploadOutlastsAnEarlyAnswer|TestAServerThatAnswersEarlyAndClosesEndsTheUpload'

## Cost

If an early 2xx has no length, the guest sees its end only with the end of the upload, or up to a second after that.

## Review

The tester's script passes on a real cluster. Against the proxy alone, none of 1,200 uploads of 1 byte to 5 MiB was cut short by an early 200 or 204, and the tests pass 30 times under the race detector.

A server that stops reading a large upload, and does not close, still gets a 413 through, and a 200 that has a length. A 200 in chunks then has no end, as the cost says.
If such a server's answer is not HTTP, the guest now waits for the server to close, as it would for one that never answers.
