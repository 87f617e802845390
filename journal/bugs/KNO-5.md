# KNO-5. Answers that an admin's clients did not read got the node killed

## How it showed

900 such answers took the node's process to 1,634 MiB, and the kernel killed it.

## Cause

An admin's token was not charged for a write that waited for its client.

## Fix

It is charged as any token is, and its answers leave a part of its share for new requests. To refuse only new requests would not do, since thousands can be admitted before the first answer stalls.
As a backstop, a router whose live heap nears the node's bound refuses the tokens that already hold 1 MiB.

## Test

`go test ./test -run TestUnreadAnswersDoNotKillTheNode`

## Cost

An admin's stalled answers beyond its share are now broken off after a second. That is beyond 56 of them on the smallest router, and beyond 361 on the largest.

## Review

A second engineer found no leak, since each charge ends with its write. An admin's stalled answers left too little room for any list, which is mended under [SEC-4](SEC-4.md).
