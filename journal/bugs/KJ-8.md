# KJ-8. On a kept connection, one client's body became a request, and the next client got its answer

## How it showed

A model that tested the clients found it, with `--keep-connection` and a server that refuses a POST without reading its body. It is also KJ-25.

## Cause

A connection was kept after any body of up to 32 KiB. Nothing outside the guest can tell whether a server has taken those bytes for a body, since it may only have read them into a buffer.

## Fix

A connection to the template's port is kept only after a request with no body. The guest agent's server skips an unread body, so its connections are kept as before.

## Test

    go test ./test -run TestABodyThatIsLeftUnreadBecomesNoRequest

It failed without the fix. The other tests of kept connections now begin each pair with a request that has no body.

## Cost

A request that follows one with a body needs a new connection, which takes about 1 ms.
