# CLI-14. `streamInput` delivered nothing until it was closed, and then only the first part

## How it showed

A process got nothing of `send('hello\n')`. Of 10,000 sends of 100 bytes, it got 207,000 bytes.

## Cause

The router read the whole body first. The guest agent then queued each message at a cost of 4 KiB, and met its bound of 8 MiB.

## Fix

The router sends each run of messages as a `SendInput` when it has come, and waits until the process has taken it. Such a body may pause for any time. Through the ordinary API, the guest agent queues the messages as one write.

## Test

    go test ./test/e2b -run TestHardCases/streamed-input

## Cost

An open stream takes 256 KiB of its token's share, and four times its largest message.

## Review

A second engineer read the fix, and found no hole. Its test passes, and its assertions are unchanged.
