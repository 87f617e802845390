# NEW-143. A pipelined request was overtaken by a later one on another connection

## How it showed

It was found by reading, and the audit's inventory called it D20, together with [NEW-142](NEW-142.md). A client writes two requests on one connection, and the first is slow to answer. A third, on another connection, goes before the second. Requests on one connection do keep their order.

## Cause

net/http reads a connection's next request only when the last has been answered. Until then the router knows neither its actor nor whether it is whole.

## Fix

A pipelined request gets `not_delivered` if a later request for the same actor, from another connection, may have gone ahead. So whatever is delivered is in order.
A request that holds up a router for 5 s has always been treated in that way.

An earlier attempt gave this up, because it could not tell a pipelined request from an ordinary one at a busy router. Bytes can tell what times cannot (`internal/gateway/listener/pipeline.go`).
Just before each write of an answer, the connection notes how many bytes it has received. A request is pipelined if all of it lies before the mark of the last write.
A client that waits for each answer can never meet that test. The router then compares the request with the latest arrivals for its actor (`internal/policy/mailbox/arrivals.go`).

We did not make later requests wait instead. That would last as long as the slow answer, and for ever if that answer waits for one of them.
[NEW-230](NEW-230.md) is what remains when the router itself is late.

## Test

    go test ./internal/router -run TestAPipelinedRequestIsNeverDeliveredAfterALaterOne
    go test ./internal/gateway/listener -run 'TestAPipelinedRequestIsNotOvertaken|TestOnlyAPipelinedRequestThatWasOvertakenIsRefused'

`TestAPipelinedRequestIsNotOvertaken` was marked as a known bug, and demanded that the third request wait for the second. `TestNoClientCanHoldUpAnother` demands the opposite of the same bytes, so no server could pass both.
It now demands that the second is refused, and covers TLS, separate writes and a large body.

## Cost

Each request, and each write of an answer, makes one more system call. A client that pipelines must be ready to send a request again, if others use the same actor.
The kernel does not say just when a pipelined request came, so it counts from the request or the answer before it, and may be refused needlessly.
It may also be if it waits for over 2 s behind a request to another actor, since a router remembers an idle actor no longer.

## Review

A second engineer ran 50 random pipelines against a real cluster, while one node stopped and another was killed. Each had 1 to 20 requests behind a slow one, in one write or in several, with and without bodies or chunks.
Most had a later request on another connection. None was delivered out of order, and none without such a rival got `not_delivered`.
Seven connections were closed early, and all had pipelined chunked requests. That is what `checkFraming` intends when it cannot see a request's head.
