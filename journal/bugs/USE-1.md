# USE-1. `exec` said that a command which had run was not delivered

## How it showed

A model that tested the clients found it. Its node was drained, and no worker came in time. The advice was to try again, which ran the command twice.

## Cause

The Go client gave the refusal of a stream's resumption, or of its input, as the error of the whole command.

## Fix

Once a command has begun, such a refusal becomes `unconfirmed`, with the refusal in its text. `exec` advises a look before a repeat.

## Test

    go test ./client/agent -run TestACommandThatHasBegunIsNeverCalledUndelivered

## Cost

None.
