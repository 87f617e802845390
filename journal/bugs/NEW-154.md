# NEW-154. waitpid failed with EINTR for the signal of its own child

## How it showed

A process had a handler for `SIGCHLD` without `SA_RESTART`. Its `waitpid` failed when the child exited, with no sleep at all. The review of [CLI-1](CLI-1.md) found it.

## Cause

gVisor sends the signal first, and a wait that it interrupts gave up. Linux looks for a child once more.

## Fix

Patch 0183 does the same.

## Test

    go test ./test -run TestWaitpidIsNotInterruptedByItsOwnChild

## Cost

An interrupted wait looks at its children once more.

## Review

It held in CPython's tests of signals and waits, and in stress-ng's. See [suites.md](../suites.md).
