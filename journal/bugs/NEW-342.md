# NEW-342. A guest's timer runs an E2B sandbox that is paused

## How it showed

The second tester of the clients found it, with no fault. A server in a sandbox answered with `Torpor-Timer`, and the SDK then paused the
sandbox. The timer's call woke it, with all its processes. With a timer that repeated, they ran for 20 of 45 s.
[e2b.md](../../docs/e2b.md#sleep) says that the SDK's pause stops a sandbox for good.

## Cause

Only the wake timer looks at whether its sandbox is paused. A call is sent to the actor whatever the workspace says.

## Fix

Before a timer's call is sent, the node looks whether its actor is a paused sandbox. If so, it marks the timer as suspended, in a write that holds
only while the workspace is unchanged. The write that ends the pause clears those marks, so the timers fire at once.

A call that has already set out when the pause comes is not recalled, as [api.md](../../docs/api.md#timers) says of any call. The sandbox's wake timer then pauses it again within 30 s.

## Test

    go test ./test/scripts -run TestAGuestsTimerDoesNotRunAPausedSandbox
    go test ./internal/registry -run TestAGuestsTimerWaitsForTheEndOfItsWorkspacesPause

The first now also demands that the call comes after the pause.

## Cost

Each timer's call makes one more read of the registry. A stored timer has one more field, which older data may lack.

## Review

On a real cluster, a repeating timer went on after each of six pauses: by the user, by the timeout, by both, by two calls, and two that were ended at once. A fork copies no timers.
By reading, a timer that a node suspends because its clock is far ahead waits until the sandbox's timeout is next set. That is [NEW-648](NEW-648.md).

The test failed if a busy machine took over 4 s to set the timer and pause, since the call had then set out. It now checks that the pause came in time, and otherwise tries a longer delay.
It demands the same as before.
A second reader agrees. A try is given up by the clock alone, which is read before any result, and the bug cannot act before that delay has passed.
The first try that is in time decides the test, and a lost timer fails any try.
