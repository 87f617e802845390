# NEW-478. `nohup torpor actor exec` abandoned its command

## How it showed

The third tester of the clients found it, with no fault. Typed at a terminal, it exited with 125 just after its command had started. That breaks promise 161.

## Cause

`nohup` replaces a terminal's input with a file that is open only for writing. The read's `EBADF` was taken for a failure.

## Fix

It counts as the end of the input.

## Test

    go test ./test/scripts -run TestFourPlainUsesOfTheCommandLine

## Cost

None.

## Review

A second helper read the fix, and found nothing.
