# NEW-740. A terminal accepted modes that it ignored

## How it showed

After `stty -icanon min 0 time 2`, a read hung. `tcgetpgrp` on a master gave `ENOTTY`, so tmux could not tell a pane's command or folder.

## Cause

gVisor stores all of a terminal's modes, and acted on few. We compared each flag with Linux, and found more that did nothing: `IXON`, `IXANY`, `ISTRIP`, `IUCLC`, `OLCUC`, `PARMRK`, `TOSTOP`,
`ECHONL`, `ECHOCTL`, `ECHOK`, `VLNEXT`, `VREPRINT` and `TIOCSPTLCK`. `XTABS` always gave eight spaces.

## Fix

Patch 0249 has a new processing of input, which acts on them. It clears `ECHOPRT` and `EXTPROC`, so that `tcgetattr` shows that they were not taken.
The wait for `VMIN` and `VTIME` leaves the bytes in the queue, so a save in the middle of it has no state to keep but the deadline. It is not in the file's `Read`, which `splice` calls with a pipe locked.

## Test

    go test ./internal/sandbox/gvisor -run TestSettingsDoWhatTheyDoOnLinux

It runs one script on the host and in a guest that is moved every 50 ms, and compares them.

## Cost

As on Linux, Ctrl-S now stops a terminal's output, and Ctrl-C is echoed as `^C`.
