# RZC-1. A refused call ended the pause of a full tenant's sandbox

## How it showed

A model that reviewed [LIB-7](LIB-7.md) found it. The paused E2B sandbox had `autoResume`. A command or a read of a file was refused for the quota, and the sandbox then read `running` and made no progress.

## Cause

Only `connect` looked at the tenant before it ended a pause.

## Fix

A call that would resume the sandbox makes the same check.

## Test

    go test ./internal/gateway/e2b -run TestAConnectDoesNotResumeAFullTenantsSandbox

## Cost

While its tenant is full, a paused sandbox also refuses the calls that only follow, feed or end a command. It can still be killed.

## Review

Another model repeated the case. The sandboxes stayed paused after a refused command and a refused read.
