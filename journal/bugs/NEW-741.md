# NEW-741. A hardware watchpoint was accepted, and never fired

## How it showed

After gdb's `watch`, the program ran to its end.

## Cause

gVisor has no debug registers, and ignored writes to them.

## Fix

With patch 0246, a write of anything but zero gives `ENOSPC`, as on Linux when no register is free. gdb then says so, and can watch by single steps.
To pass the registers on to the host's threads was not tried: a guest's thread runs on any of several, and it would open more of the host's ptrace to the sentry.
We read the other requests and options of ptrace. Those that gVisor lacks fail, but a tracer could [get round a seccomp filter](../gvisor-filters.md#the-tracer).

## Test

    go test ./internal/sandbox/gvisor -run TestSettingsDoWhatTheyDoOnLinux

## Cost

None.
