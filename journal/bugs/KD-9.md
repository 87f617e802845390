# KD-9. An actor on an older sandbox build was saved with an answer unread, once its connection had been reset

## How it showed

A model that read the list of [changed tests](../changed-tests.md) found it. It is also KE-14 and KE-41. A server refuses an upload and closes, and the guest goes on sending, so the node resets the connection.
The call was then over at once, and the actor could leave its node before it had read the refusal. The test of that had been deleted.

## Cause

The node took every sentry to keep what had come on a connection that was reset. One of format 3 or 4 drops it, if it was saved while the connection was open.
The node also took the error that its own reset gave to its own read for the guest's close.

## Fix

On such a build, a call that the node has reset stays in use as any other unread answer does. The deleted test is back, with a sentry that is too old to keep the bytes.

The wait does not cover a client's pause, a crash, or a guest that reads nothing for 2 minutes. No fix is possible there: the bytes are dropped by the old sentry's own restore,
and only that build can read its checkpoints. The same holds for the random numbers of KE-14. A reboot moves an actor to a build that has neither fault.

## Test

    go test ./internal/sandbox/network -run TestAnAnswerStaysUnreadThoughTheGuestGoesOnSending

## Cost

An old sentry cannot say how much was read from a connection that has been reset. So such a call holds its actor for the whole 2 minutes, and a move until its deadline.

## No sleep with bytes unread

"No fix is possible" was too strong. The node cannot keep the bytes, but it need not let the guest go. To refuse formats 3 and 4 was weighed too, and would have stranded their actors.
Such a call now stays in use until it has been read, for up to `--max-busy`. A pause, a move and a drain ask the guest's kernel every 100 ms, and the first two are refused at their deadlines.
A TLS alert at the end does not count, since no guest need read one.

Where the kernel cannot say, the actor stays awake until the guest closes the connection. A pause still resets that call: to refuse would leave an actor with one idle connection no way to pause.
No test runs an old sentry for this.

    go test ./internal/sandbox/network ./internal/router -run 'TestAnOlderBuildIsNotLetGo|TestOnlyWhatAnOlderBuild|TestAPauseIsRefusedRatherThanDrop'
