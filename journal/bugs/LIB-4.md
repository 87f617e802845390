# LIB-4. `forward` turned a reset into a clean end, if the other end was sending

## How it showed

A model that tested the clients found this. A server aborted while its client uploaded, and the client read half an answer and then a clean end, in 7 of 8 connections. The other direction did so in 5 of 8.

## Cause

The kernel reports a reset to one call only. If the relay's blocked write took it, the relay's read got the end of the file, and passed that on as a half close. [LIB-5](LIB-5.md) and [LIB-6](LIB-6.md) have the same cause.

## Fix

`wait.Writes` keeps the error that a write has taken. At the end of the file, the reader asks the socket whether it is still connected. If it is, the end was a half close, and passes at once. If not, no write can block, so the reader waits for those in progress, and returns their error.
`EPIPE` does not count: it means that the reset followed a clean end, so the peer's bytes are whole.

Each half alone is wrong. A wait for every write would hold up a half close for as long as the peer does not read. A socket that is gone may also have ended cleanly.

The guest agent may import nothing from `support`, so its program `tunnel` has the same steps of its own.
The node's connections to a guest already asked their stack whether they had been reset.

## Test

    make test TESTS='-run TestAForwardedConnectionPassesOnAResetToAnEndThatIsSending ./test/agent'
    go test -run TestAReaderTellsAResetFromACleanEnd ./internal/support/wait

## Cost

Each write takes a lock, and each end of a file makes one more system call. An actor keeps its template's guest agent, so a server's reset is mended only in actors of new templates.

## Review

A model that did not write the fix tried it, with those of LIB-5 and LIB-6, on a cluster. Each relay got half closes, a reset after a clean end, and plain resets, in both directions, with the other end idle or sending 12 MB.
No clean end read as a reset, no reset read as a clean end, and each half close passed whole. That held also with TLS at the gateway.
Pauses showed the older bug [RZR-2](RZR-2.md). By reading, no caller loses a method by the wrappers. macOS and Windows were only built for.
