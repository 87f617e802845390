# NEW-230. A router that is late can take a request for younger than it is

This bug is open. It is what [NEW-143](NEW-143.md) left.

## How it showed

The engineer who fixed NEW-143 found it by reading, and the test below shows both cases. In each, a request is served after one that came 300 ms later on another connection.

- A client has had a whole answer, and sends its next request. The router is held up just then, after the last write of that answer and before it returns to the connection.
- A router is frozen, and has not read a request. Its client pipelines another behind it, after a request has come on another connection.

## Cause

In the first case the listener does not know that the answer has ended, so the request holds up nobody, and counts from when the router returns.
In the second the kernel keeps only the time of a connection's last bytes.

## Fix

None has been built. The first request could be refused as a pipelined one is, but then clients that do nothing unusual would get 503 from a busy router.
It would be better to hold the later requests, for which the listener must know where each answer ends. The second case needs the time of each packet, which TCP loses when it merges packets that wait to be read.

## Test

    KNOWN_BUGS=fail go test ./internal/gateway/listener -run TestALateServerKnowsWhenEachRequestOfAConnectionArrived

## Cost

None, since nothing has changed.
