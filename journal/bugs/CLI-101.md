# CLI-101. A call of the guest agent that may have run ended with 401, 403 or 404

## How it showed

A model that tested the clients read it in the code, and a test then showed it. One attempt was unconfirmed, and the next was refused. The caller got only the refusal, which means that nothing was done.

## Cause

`agent.Client.send` returned such a refusal at once, and dropped its doubt.

## Fix

After an attempt that may have been delivered, the error is `unconfirmed`, and quotes the refusal.

## Test

    go test ./client/agent -run TestALaterRefusalDoesNotDenyACommandThatMayHaveRun

## Cost

None.
