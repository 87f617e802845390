# NEW-14. A quote of a secret that stalls for a second gives the guest its first part

## How it showed

A server sent all but the last byte of the key, and that byte two seconds later. The answer was broken off, but the guest had the rest.

## Cause

The node lets go of the bytes that it holds back once the server has been silent for a second. See [SEC-3](SEC-3.md).

## Fix

Those bytes are now held until more come or the answer ends, however long that takes. To hold them only if they matched the key's start would let a guest test its guesses, one byte at a time.
So that binary streams wait less often, a byte that is not ASCII now ends what is held, unless a secret has such a byte.
The head of an answer is now sent at once. Without that, an answer that broke while its whole body was held sometimes lost its head too, which `TestABrokenResponseIsBrokenForTheGuest` showed in one run of twenty.

## Test

    go test ./internal/sandbox/headerproxy -run 'TestAQuoteThatStalls|TestWhatIsHeldBack'

The second test demanded that the bytes be let go after a second. It now demands that a right guess and a wrong one both wait until the answer ends.

## Cost

If a stream from a host with egress headers pauses after a printable character, up to 256 bytes (more for a longer secret) reach the guest only when it goes on. A protocol in which the server then waits for the guest would hang.
Lines, events, JSON objects, WebSocket messages and whole answers do not wait.

## Review

A second engineer followed events, chunked JSON, git's packets, and WebSocket frames of each kind through the code. None of them waits, and any other upgrade is refused.
Spaces that keep an answer alive did wait. That is [NEW-191](NEW-191.md), which is fixed. The changed test is as strict as before, and both tests fail without the fix.

The cost is larger than it says above in one case. If a secret has a quotation mark, a bracket or a byte that is not ASCII, then a JSON object with no newline after it waits too.
