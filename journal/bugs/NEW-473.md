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

A pause by timeout does the same when its timer fires. A wake between the timeout and that firing is ended by the firing's pause.

## Test

    go test ./test/scripts -run EndsAfterAPause
    go test ./internal/router -run 'TestAPauseStopsAWakeThatHadPassedItsCheck|TestARequestBehindAPauseIsChecked'
    go test ./internal/service/timer -run TestAPauseByTimeoutStopsAWake

## Cost

An E2B request that wakes its sandbox makes one more read of the registry. The pause of a sleeping sandbox makes one more write.

## Review

The first fix left out the pause by timeout, so a request that was waiting for a worker then could still wake the sandbox. The reviewer closed that.
Its test uses a real registry and router, and fails without the change. The race itself was not staged on real processes.

On real processes, both scripts fail with the fix undone. An upload and a request to a port were also finished after a pause and after a timeout.
With `autoResume` they succeeded, and the sandbox was `running`. Without it, after a timeout, they got 502 and the actor stayed asleep.
`TestHardCases` passed. A request that another router had queued at the node behind the pause was checked again, with stand-in guests.

The fake `slowCatalog` only gained the two calls that a pause now makes. Its test still fails if `save` gives up after an unconfirmed short try.

A third helper read the change to the pause by timeout. On real processes, one sandbox timed out while awake and one while asleep.
Each was `paused`, answered 502, and had its file after a connect. That helper did not stage the race either.
