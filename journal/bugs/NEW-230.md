# NEW-230. A router that is late can take a request for younger than it is

It is what [NEW-143](NEW-143.md) left.

## How it showed

The engineer who fixed NEW-143 found it by reading, and the test below shows both cases. In each, a request is served after one that came 300 ms later on another connection.

- A client has had a whole answer, and sends its next request. The router is held up just then, after the last write of that answer and before it returns to the connection.
- A router is frozen, and has not read a request. Its client pipelines another behind it, after a request has come on another connection.

## Cause

In the first case the listener does not know that the answer has ended, so the request holds up nobody, and counts from when the router returns.
In the second the kernel keeps only the time of a connection's last bytes.

## Fix

The listener now follows where each request and each answer ends.
Bytes that come after the last write of an answer, which the client has acknowledged, hold later requests up, and count from when they came.

In the second case the time cannot be had: TCP keeps only the newest when it merges packets that wait to be read.
So a request with another behind it is treated as a pipelined one. It is refused with `not_delivered` if one that may be later has gone ahead of it, for the same actor.

## Test

    go test ./internal/gateway/listener -run 'TestALateServerKnowsWhenEachRequestOfAConnectionArrived|TestAFraming'

A case of `TestOnlyAPipelinedRequestThatWasOvertakenIsRefused` had demanded the wrong order. It now demands the right one, and still that nothing is refused.

## Cost

The heads of requests and answers are scanned once more, and a request makes two more calls of `getsockopt`. A client that pipelines to a frozen router can get a 503 that it did not get before.

## Review

A model that tested this fix found RWC-2. If an answer seemed whole while its handler went on, the client's next bytes held up every request of that router for 5 s.
That happened after a guest's `101` with a `Content-Length`, and after a `HEAD` of a log with `follow=true`.
An upgrade now lasts as long as its connection, whatever its headers say, and a `HEAD` follows no log.

    go test ./internal/gateway/listener ./internal/gateway/api -run 'TestAnUpgradeLasts|TestAHeadFollowsNoLog'
