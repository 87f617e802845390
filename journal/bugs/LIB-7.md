# LIB-7. `connect` resumed a full tenant's sandbox, which then stood still

## How it showed

A model that tested the clients found it. The E2B sandbox read `running`, and its timeout ran, but it made no progress until the quota was raised.

## Cause

`connect` only changes the sandbox's state. The node refused the wake afterwards, when no client could be told.

## Fix

`connect` gets 403 if the sandbox is paused and its tenant is full. A sandbox that is running can still be connected to, since it may have a command to follow.

## Test

    go test ./internal/gateway/e2b -run TestAConnectDoesNotResumeAFullTenantsSandbox

## Cost

None.

## Review

Another model saw a full tenant connect to a running sandbox, kill a paused one, and resume another once its quota was raised.
A refused call still ended the pause of a sandbox that had `autoResume`. That is [RZC-1](RZC-1.md).
