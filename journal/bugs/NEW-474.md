# NEW-474. A job that a terminal left behind blocked for good on its output

## How it showed

The third tester of the clients found it, with no fault. A server was started with `&` in a terminal, whose shell then ended.
The server hung in `write` once it had printed 132 KiB. That breaks promise 151.

## Cause

The guest agent closed the terminal with its command. Linux would then fail the job's writes, but gVisor lets them fill the buffer.

## Fix

The guest agent now reads the terminal until no process has it open, as it does a pipe, and throws that output away.

## Test

    go test ./test/scripts -run TestFourPlainUsesOfTheCommandLine

## Cost

A terminal stays open for as long as its jobs do.

## Review

A second helper saw in a real actor that the terminals of ended commands are freed. A job that is left behind and reads its terminal
waits, as on a Linux terminal that is still open. It gets no end of input.
