# NEW-471. A terminal lost Ctrl-D

## How it showed

The third tester of the clients found it, with no fault. `cat >a; cat >b`, with both inputs typed ahead, put all of them in the first file.
A Node program under `torpor actor exec -t` never saw its input end. That breaks promises 146 and 155.

## Cause

An end of input is a buffer that is readable and empty. A read reported it only if no further input was waiting, and `poll` never did.

## Fix

Patch 0215 has both report it.

## Test

    go test ./test/scripts -run TestATerminalTakesKeysAsLinuxDoes

Its cases `end-of-input` and `poll` failed without the patch. The test types the same keys at the host's own terminal, and demands the same result.

## Cost

There is a new sandbox build. An actor gets the fix at its next reboot.

## Review

A second helper piped input to `cat`, `sh`, `bash`, `python3` and `node` under `torpor actor exec -t`. Each ended after its whole lines.
A Ctrl-D that is first in line when a line editor starts is still not seen, so `exec -t ID -- bash </dev/null` can wait. The host's Linux does the same to bash.
