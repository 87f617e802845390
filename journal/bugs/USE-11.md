# USE-11. A server that `exec` had followed hung for 7 minutes in a fork, and after a rewind

## How it showed

A model that tested the clients found it. It stopped answering once it had printed 2 MiB.

## Cause

A full stream blocks its process while its client may come back. The guest agent dropped the streams that it had inherited only at its own next call, and only if the actor's id had changed.

## Fix

A stream notes `/proc/torpor/generation` at each response. If that has changed when the stream is full, it is given up at once, and the output goes to the backlog.

## Test

    go test ./internal/agent -run TestAFullStreamWaitsForNobodyInACopy

## Cost

Each response of a stream reads one small file. An actor gets the fix at its next reboot.
