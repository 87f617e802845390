# NEW-473. A request whose body was still arriving at an E2B pause ran the paused sandbox

## How it showed

The third tester of the clients found it, with no fault. An upload, or a request to a port, was under way when the SDK's `pause` returned.
Its last byte woke the sandbox, whose processes ran for 26 to 42 s while it showed as `paused`. That breaks promise 155.

## Cause

The gateway checked that the sandbox was running, and then read the body. Nothing looked again.

## Fix

The router looks at the workspace again before each attempt that would wake the actor, after it has read the record for that attempt.
The request gets 502 if the sandbox is paused. With `autoResume` it ends the pause, unless it is a stream or a later part of a call.

The SDK's pause always changes the record: it releases an actor that is awake, and now rewrites the record of one that sleeps.
A wake is conditional on the record that the router read, so an attempt that passed the check just before the pause has to pass it again.

A pause by timeout does not rewrite the record. A request that passed the check before the timeout can still wake the sandbox, until its wake timer looks.

## Test

    go test ./test/scripts -run EndsAfterAPause
    go test ./internal/router -run 'TestAPauseStopsAWakeThatHadPassedItsCheck|TestARequestBehindAPauseIsChecked'

## Cost

An E2B request that wakes its sandbox makes one more read of the registry. The pause of a sleeping sandbox makes one more write.
