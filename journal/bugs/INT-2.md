# INT-2. A command on a terminal lost output when it wrote faster than its reader read

## How it showed

A model that tested memory and files found it. Python printed 400,000 bytes to a terminal whose reader was late. Only 131,072 arrived, and the command ended with status 0.

## Cause

A write took what the terminal's buffer had room for, and returned that count with no error. So the system call did not wait to write the rest. Linux does that only for a signal.

## Fix

The patch `0401-whole-terminal-writes` has a short write to either side report that it would block, as a pipe does.
A `writev` whose first piece fills the buffer now keeps that piece. An actor on an older sandbox build keeps the bug until a reboot.

## Test

    go test ./test -run KernelStories/long_writes_to_a_terminal

## Cost

None.
