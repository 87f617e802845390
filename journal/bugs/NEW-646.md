# NEW-646. Input for a command that had closed its stdin was taken, and dropped

## How it showed

A tester of the clients suspected it, and a test then showed it. The first `sendStdin` to such a command succeeded, and only the next was refused. That breaks promise 146.

## Cause

The answer begins when the input is queued. The guest agent learnt that the pipe had no reader only from the write, which comes after that.

## Fix

The guest agent polls the pipe before it queues an input, and refuses with `failed_precondition` if there is no reader.
Input that was queued while there was a reader is still confirmed if the command never reads it, as is a write to any pipe.

## Test

    go test ./test/agent -run TestInputForACommandThatHasClosedItsStdinIsRefused

## Cost

Each input takes one more system call.

## Review

On a real cluster, input was refused for a closed stdin, and taken for a reader, also one that was only a child. The same held after a sleep in the store.
`torpor actor exec` still ends with 0 if its command leaves megabytes unread. Terminals were only read.
