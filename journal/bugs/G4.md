# G4. A checkpoint cut calls short, even in a guest that never slept

## How it showed

A blocking `sendfile` of 4 MiB returned 425,984 bytes, and a `recvmmsg` of three messages returned one, with no signal.
The documents admitted the same of `pwritev2`, `sendmmsg`, `io_getevents`, `MSG_WAITALL`, `fallocate` in a tmpfs, and a lingering `close`.

## Cause

A freeze or a save interrupts each call that waits. Patch 0082 continued only some of them with what they had left to do.

## Fix

Patches 0082 and 0168 continue all of those but `close`. `splice` needed nothing, since it waits only while it has moved no byte.
Patch 0181 continues a lingering `close`, and `sendmmsg` or `recvmmsg` in the middle of a message.

## Test

    go test ./test -run 'TestKernelStories/(long_sendfile|many_messages)|TestRecvmsgWaitsForAll'
    go test ./test -run 'TestACloseGoesOnLingering|TestHalfMovedMessagesAreFinished'

`pwritev2`, `io_getevents` and `fallocate` use the same code, and have no test of their own.

## Cost

Not measured.

## Review

A second engineer saw the two cases that had been left fail, and mended them with patch 0181.
A small C program, which was not kept, tried `pwritev2`, `sendmmsg`, `io_getevents` and `fallocate` in a guest that was moved every second. They held.
