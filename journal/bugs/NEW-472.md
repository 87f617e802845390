# NEW-472. A line that was cancelled with Ctrl-C or Ctrl-U was delivered all the same

## How it showed

The third tester of the clients found it, with no fault. After `rm -r work; `, Ctrl-C and `ls`, a program read `rm -r work; ls`. That breaks promise 155.

## Cause

gVisor's terminal had no Ctrl-U, and did not throw away its input at a signal.

## Fix

Patch 0215 does both. With `NOFLSH` a signal keeps the input, as on Linux. Unlike Linux, it always keeps the output.

## Test

    go test ./test/scripts -run TestATerminalTakesKeysAsLinuxDoes

Its cases `discard` and `erase` failed without the patch. The test types the same keys at the host's own terminal, and demands the same result.

## Cost

There is a new sandbox build. An actor gets the fix at its next reboot.

## Review

A second helper tried Ctrl-U and Ctrl-C on half a line in dash, in Python's REPL and in `getpass`, in real actors. They did what they do on the host's Linux.
