# NEW-773. A command that was killed left children in other process groups

## How it showed

`timeout 900 sleep 602 | cat` was ended by its timeout, and `timeout` and `sleep` lived on.

## Cause

Only the process group was killed, and `timeout` makes one of its own.

## Fix

`SIGKILL` and a timeout kill the command's session and all that descends from it, as `/proc` shows them, until no new process is found.
Another signal is passed on to those only if it ends the first process: one that handles it may want to stop its children in its own order.
We first meant to look for them after that end, but by then the parents that link a child of another session are gone. So they are noted before the signal.

## Test

    go test ./test/agent -run 'TestACommandThatIsKilledLeavesNoChildren|TestKillingATerminal'

## Cost

Each signal costs a search of `/proc`. A child of `setsid` whose parent still waits now dies with its command. A daemon that has left both its session and its parent does not.
