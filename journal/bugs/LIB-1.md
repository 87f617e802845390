# LIB-1. Closing a watch after a crash hid the rollback from a retrying client

## How it showed

A model that tested the clients found it. A file was written, its node was killed, and the program called `Watch.Close` or `Process.Detach`.
It then read the old contents, and no call returned an error.

## Cause

Those calls send the guest agent a request, and drop its error. A retrying client refuses only one call after each rollback, and that request was the one.

## Fix

`client.Unheeded` marks a call whose error nobody sees, and the client does not count its refusal as told.
The release of a stream or a transfer, the kill after a failed `Run`, and a slow reader's `Keep` all have the mark.

## Test

    go test ./client/agent -run TestACallThatReturnsNoErrorLeavesARollbackToBeTold

## Cost

None.

## Review

Another model killed a node before `Close` and before `Detach`. In each case the next read was refused, and the calls after it went through.
