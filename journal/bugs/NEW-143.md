# NEW-143. A pipelined request is overtaken by a later one on another connection

## How it showed

It was found by reading, and the audit's inventory called it D20, together with [NEW-142](NEW-142.md). A client writes two requests on one connection, and the first is slow to answer. A third, on another connection, goes before the second. Requests on one connection do keep their order.

## Cause

net/http reads a connection's next request only when the last has been answered. Until then the router knows neither its actor nor whether it is whole.

## Fix

**It is still open.** These ways were weighed, and none was built:

| option | why not |
|---|---|
| Hold later requests until the pipelined one has its place | It would stop the whole router for as long as one answer lasts, and for ever if that answer waits for one of them |
| Refuse a pipelined request that has been overtaken | The kernel keeps only the time of a connection's last bytes. An ordinary client's next request can also come before the server has finished with the last, so on a busy router such clients would be refused too |
| Read ahead, and queue each request of a pipeline at once | This is the real fix. It needs an HTTP server of our own |

## Test

    KNOWN_BUGS=fail go test ./internal/gateway/listener -run TestAPipelinedRequestIsNotOvertaken

## Cost

Nothing has changed.
