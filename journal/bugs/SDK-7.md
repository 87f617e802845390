# SDK-7. When RAM was short, a command that had timed out still ran its later steps

## How it showed

A model that tested E2B's SDK found it. Of 21 commands that timed out after 3 s, 5 ran what followed their `sleep 6`.

## Cause

A timer of the guest agent's made the kill. A guest that is stopped runs no code, but its clocks go on. When it ran again, that timer and the `sleep` were both due, and the command often won.

## Fix

The sentry itself stops the command at the timeout, with no code of the guest's run. The agent sets a timerfd that sends `SIGSTOP`, and patch 0407 lets that signal go to a session and its descendants. The agent kills them when it next runs.
On a terminal only the first process is stopped, since a job under `nohup` must outlive it.

We did not make the node keep such a guest in RAM. A guest that only waits for a worker has the same race.

## Test

    go test ./internal/sandbox/gvisor -run TestACommandDoesNothingAfterATimeoutThatPassedInAStop

## Cost

A command with a timeout costs seven more system calls. An actor gets the fix at its next reboot.

## Review

A model that tested this fix found that a daemon stayed stopped for good, if its command was in the middle of its exit at the timeout (RWX-3). Of 40 that were timed so, 11 did.
The daemon had lost its parent before the agent looked, so it was neither killed nor continued. The sentry now remembers what it has stopped, and continues that when the command has been waited for.

    go test ./internal/sandbox/gvisor -run TestATimeoutLeavesNoDaemonStopped
