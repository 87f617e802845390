# NEW-511. A guest was put to sleep while it slowly read a download

## How it showed

A reviewer of the request path suspected it, and a test showed it. A server sent 600,000 bytes and closed. The guest had no request and no hold,
and read 20,000 bytes a second. It was put to sleep in the middle, and got a reset in place of the rest. That breaks promise 110.

## Cause

A connection was in use for 2 s after the server's last byte had gone into the buffers. Those hold over a megabyte.

## Fix

Once a server has sent 16 KiB, its connection stays in use until the guest has read all of it, or has read nothing for 15 s.
The node asks the sentry, as for [NEW-402](NEW-402.md), and with the same exceptions. It asks only when the connection would otherwise be idle within a second.
A guest that has closed its own side before the server did is not followed, since that connection is over for the node.

## Test

    go test ./test/requestpath -run TestAGuestStaysAwakeWhileItReadsADownload

## Cost

Such a connection has one more goroutine. If it is still open when it becomes idle, it costs a call to the sentry.
One with bytes that the guest never reads is a hold for 15 s, where it could be for 2 s. A drain, a move and a stop wait for a slow reader, up to their deadline.

## Review

On a real cluster, guests read all, some or none of 100,000 bytes, and kept the connection open. Each was asleep within 17 s, and after 1,000 bytes it took 15.5 s too.
By reading, the alert with which a TLS server closes an idle connection counts as unread bytes, and so can be a hold for 15 s.
