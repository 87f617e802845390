# NEW-381. An upload that waited for another could keep the end of the other's bytes

## How it showed

The reviewer of [NEW-291](NEW-291.md) found it by reading, and the test below shows it: after an upload of 65,537 bytes, the file had 131,072. That breaks promises 146 and 153.
It has not been shown on a running cluster, where the mailbox keeps uploads apart. Two can overlap only if the first outlives its request, as after `--max-busy`.

## Cause

An upload noted its target's length before it waited for its turn. If the file grew meanwhile, the upload did not know that it had to cut it.

## Fix

It takes the length once it has its turn.

## Test

    go test ./internal/agent -run TestAnUploadThatWaitsForAnotherKeepsNoneOfItsBytes

## Cost

An upload makes one more system call.

## Review

A second engineer read it and ran its test, but no cluster. Both callers take the length under the file's lock.
One lead remains, from reading alone: a large upload to a path that did not exist writes from the start and never cuts the file (`saveWhole`).
If a longer upload made and filled that file just after the check, its end would stay. That too takes two uploads that overlap.
