# NEW-310. A guest that closes its side of an upgraded connection loses the client's later bytes

## How it showed

The tester of the clients found it. A guest called `shutdown` and read on. It got 1,000 of 2,000 bytes and a clean end, and the client got no error. That breaks promise 115.

## Cause

The end of the guest's bytes ends the whole exchange, and both connections are closed cleanly.

## Fix

It is open, and no fix has been tried. The guest's end needs an event of its own, which the router passes on as a half close.
To reset the guest instead would be no fix: a Node.js server that calls `end()` and has no handler for errors would crash.

## Test

    KNOWN_BUGS=fail go test ./test/requestpath -run TestAGuestThatHasClosedItsSideStillGetsTheClientsBytes

## Cost

None so far.
