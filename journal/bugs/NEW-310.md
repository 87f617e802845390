# NEW-310. A guest that closes its side of an upgraded connection loses the client's later bytes

## How it showed

The tester of the clients found it. A guest called `shutdown` and read on. It got 1,000 of 2,000 bytes and a clean end, and the client got no error. That breaks promise 115.

## Cause

The end of the guest's bytes ends the whole exchange, and both connections are closed cleanly.

## Fix

The guest's end is now an event of its own, which the router passes on as a half close. The exchange goes on until the client ends too,
and the guest counts as working meanwhile. The node cannot tell a half close from a whole one, and a client may never close.
So it gives up on a client that has been silent for 10 s, or for 1 s if the actor is being paused or must leave. The guest then gets a reset.

## Test

    go test ./test/requestpath -run 'TestAGuestThatHasClosedItsSide|TestAClientThatKeepsItsSideOpenHoldsNothingUp'

## Cost

The protocol between nodes is now v5. A client that does not close after the guest's end keeps the actor `waiting` for 10 s, which is as long
as an idle actor stays awake, and delays a pause by a second. If that guest is still reading, it then gets a reset where it used to get
a clean end. A Node.js server needs a handler for errors to survive that, as it does for any other reset.

## Review

The reviewer of the request path could not break it. 300 echoing connections of up to 110 KB lost no byte, whichever side closed first, and
through either node's router. Nor did a guest's last 3 MB, when a pause came before the client read them. A client that kept its side open
delayed a pause by 1.06 s, and clients that had closed did not delay it.

The test guest's `/halfclose` is as strict as before. It now also records a reset, and its first test still wants every byte and a clean end.
