# CLI-9. `sudo pkill -9 agent` crashed a sandbox, and a stop signal hung it

## How it showed

A user who killed a program with "agent" in its name also killed pid 1, and lost the work since the last checkpoint. After `pkill -STOP agent` no call was answered again.

## Cause

Linux drops the signals that a namespace's own processes send to its pid 1, unless that handles them. gVisor has this rule, but it was off.

## Fix

Patch 0199 turns the rule on for a guest whose pid 1 is the guest agent, and for that process alone. The sentry's own signals, such as the OOM killer's, still reach it.
Any other pid 1 is the user's program, which may kill itself to crash the actor.

`kill -ABRT 1` as root still ends the guest agent, as it would on Linux, because Go handles that signal.

## Test

    go test ./test/agent -run TestSignals

## Cost

It is a new sandbox build. An actor that sleeps on an older one is protected after its next reboot.

## Review

It was read, and its tests were run again. A process cannot forge the kernel's own code in a signal to another.
