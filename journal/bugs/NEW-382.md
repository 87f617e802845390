# NEW-382. A stream could wake a paused sandbox after a pause whose client had hung up

## How it showed

The reviewer of [NEW-290](NEW-290.md) found it on a cluster of two nodes. A handle's reader was stalled, so a pause through the same router waited for it.
The client hung up, and paused the sandbox through the other router. When the reader went on within 10 s, the sandbox ran again, though it showed as `paused`. That breaks promise 155.

## Cause

A stream knew only the deadline of the pause's wait. It did not notice that the wait had ended sooner, and sent its release to a sandbox that had been saved.

## Fix

The stream has the context of that wait, and its release ends with it.

## Test

    go test ./internal/gateway/e2b -run TestAStreamIsReleasedOnlyWhileThePauseWaitsForIt

Its third case is new, and failed before the fix.

## Cost

That of NEW-290 applies to such a pause too.

## Review

The first case was run again by the fix's author, and the sandbox stayed asleep.
A second engineer read it and ran its test, but no cluster, and found no fault. Once the wait has ended, a release is sent only if the sandbox is not paused.
