# NEW-342. A guest's timer runs an E2B sandbox that is paused

## How it showed

The second tester of the clients found it, with no fault. A server in a sandbox answered with `Torpor-Timer`, and the SDK then paused the
sandbox. The timer's call woke it, with all its processes. With a timer that repeated, they ran for 20 of 45 s.
[e2b.md](../../docs/e2b.md#sleep) says that the SDK's pause stops a sandbox for good.

## Cause

Only the wake timer looks at whether its sandbox is paused. A call is sent to the actor whatever the workspace says.

## Fix

It is open, and no fix has been tried. A call should be put off during a pause, and the end of the pause should make it due.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestAGuestsTimerDoesNotRunAPausedSandbox

## Cost

None so far.
