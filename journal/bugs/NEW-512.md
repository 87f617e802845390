# NEW-512. A guest's refusal was broken off if it left the request's body unread

## How it showed

The reviewer of [NEW-311](NEW-311.md) saw it. Python's `http.server` sent a 413 with a short body, and hung up. In the test, the client got the header
and then an unexpected end in 7 of 32 tries, with requests of 100,000 bytes as well as 8 MB.

## Cause

The guest's kernel held the answer's body back by Nagle's algorithm, until the node should acknowledge the header. It went on doing so after the guest's
`shutdown`, where Linux would have sent it. A close with bytes unread then resets the connection, and discards what has not been sent.

## Fix

Patch 0211 sends what Nagle's algorithm holds back, at a shutdown and before such a reset. An answer that is too large to be sent at once can still be lost
that way, as over any TCP connection. Its client then sees it broken off. A sleeping actor gets the patch at its next reboot.

## Test

    go test ./test/requestpath -run TestARefusalWithTheBodyUnreadArrivesWhole

## Cost

There is a new sandbox build.

## Review

The test passed on a busy machine. On a real cluster, guests also answered in two writes and closed with up to 6 MB unread, with and without a shutdown or a length.
All of those answers arrived whole. The reviewer read the patch, and found nothing.
