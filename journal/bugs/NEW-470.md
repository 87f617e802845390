# NEW-470. Ctrl-C did nothing once Enter had been pressed, and later hit the next program

## How it showed

The third tester of the clients found it, with no fault. A program that reads no input was running, and the user pressed Enter and then Ctrl-C.
The program ran on, and the signal ended the next one that read a line. That breaks promises 146 and 155.

## Cause

gVisor's terminal processes no input while a whole line is unread, and looked for the keys that send signals only in that processing.

## Fix

Patch 0215 looks for those keys as the input arrives, as Linux does.

## Test

    go test ./test/scripts -run TestATerminalTakesKeysAsLinuxDoes

Its cases `interrupt` and `late` failed without the patch. The test types the same keys at the host's own terminal, and demands the same result.

## Cost

There is a new sandbox build. An actor gets the fix at its next reboot.

## Review

A second helper typed the same keys at real actors and at the host's Linux: Ctrl-C and Ctrl-Z in bash, dash, `script` and the REPLs of Python and Node,
with pauses between the keys. The outcomes were the same. The test's margins are 15 s or more, and it compares outcomes, not times. No move was tried.
