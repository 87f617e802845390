# NEW-311. A guest that answers before it reads gets only the start of a large body

## How it showed

The tester of the clients found it. A guest sent a whole 202, and then read 1,572,621 bytes of 10,000,000 and a clean end. That breaks promise 81.

## Cause

`converse` in `internal/node/call.go` closes the connection when the answer ends, and does not wait for the request to be written.

## Fix

The end of the answer waits until the request has been written, and so does the header of an answer that has no body. So the guest counts
as working, the body stays in its router's budget of memory, and the next request is delivered as before. The wait ends if the guest hangs up,
or reads nothing for 5 to 10 s. Whenever a request has not been written to its end, the guest gets a reset.
If it was the node that cut it short, as a pause does, the answer is broken off too.

## Test

    go test ./test/requestpath -run 'TestAGuestThatAnswers|TestARequestThatIsCutShortNeverLooksWhole'

## Cost

This touches only bodies that do not fit in the buffers, which hold about 1.5 MB. An early answer to one ends when the guest has read it or has hung up.
Go's server hangs up after half a second. If the guest does neither, the end is 5 to 10 s late.

## Review

The reviewer of the request path found that a guest which reads slowly is taken for one that has stopped: [NEW-402](NEW-402.md).
Ordinary uploads of 8 MB arrived whole, and an early 413 with no body was not delayed.

One lead is left. Python's `http.server` sent a 413 with a short body, and hung up with 8 MB unread. In 8 of 16 tries the client saw that answer
broken off. The guest's own reset probably destroyed the body, as it can over TCP. That is [NEW-512](NEW-512.md).
