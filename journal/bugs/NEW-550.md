# NEW-550. A background job took what was typed for the foreground

## How it showed

The third tester of the clients found it, with no fault. After `cat >stolen &` in a terminal, the next two commands went into that file, and did not run. That breaks promise 155.

## Cause

gVisor's pseudoterminals let any process group read.

## Fix

Patch 0216 makes the check that gVisor already has for a host's terminal. The job gets SIGTTIN, as on Linux.

## Test

    go test ./test/scripts -run TestATerminalTakesKeysAsLinuxDoes

Its case `background` failed without the patch.

## Cost

There is a new sandbox build.

## Review

A second helper compared real actors with the host's Linux: `bg` and `fg` of a reader across a pause, an orphaned reader, one that ignores SIGTTIN,
nested shells, `timeout`, `setsid` and `su`. No foreground reader was stopped, and the background ones got the same signals and errors.
By reading, the check is made again each time a waiting read wakes, where Linux makes it once.
