# CLI-102. `exec` gave the status 127 for a command that had run

## How it showed

A model that tested the clients read it in the code, and a test then showed it. The answer to a start was lost, and the guest agent had forgotten the stream when the client came to resume it.

## Cause

The agent's `not_found` was for the stream, and was taken for the command's.

## Fix

If a start has had to be resumed, that error is `unconfirmed`.

## Test

    go test ./client/agent -run TestALaterRefusalDoesNotDenyACommandThatMayHaveRun

## Cost

A command that really does not exist gets 125 if the answer which said so was lost.
