# NEW-290. A stream whose reader was behind woke its sandbox after the pause

## How it showed

The tester of the clients found it, with no fault, and the reviewer of [NEW-282](NEW-282.md) saw it in 3 of 3 pauses after that fix.
A handle's reader was stalled, and the SDK paused the sandbox through the same router. When the reader went on, the sandbox ran again, though it showed as `paused`. That breaks promise 155.

## Cause

A pause waits 10 s for its router's streams to be released. A stream that was blocked in a write sent its release after that, even to a paused sandbox.

## Fix

A stream sends its release to a paused sandbox only until the pause stops waiting. The first case then showed it in 0 of 3 pauses.

## Test

    go test ./internal/gateway/e2b -run TestAStreamIsReleasedOnlyWhileThePauseWaitsForIt

## Cost

The guest agent must drop such a stream by itself, as after a pause through another router. A loud command blocks until then.

## Review

On two nodes, a stalled handle left its sandbox asleep if its reader went on during the pause or after it, beside a second handle, and with the pause through the other router.
It woke the sandbox after a pause whose client had hung up, which is [NEW-382](NEW-382.md).
