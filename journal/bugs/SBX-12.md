# SBX-12. A frozen guest that could not run under its new limit was given a request

## How it showed

Pid 1 had 200 MiB, the actor was paused, and its limit was lowered to 100 MiB. The next request got 502, and counted as a rollback.

## Cause

The sentry's `Thaw` returned before the OOM killer had brought the guest within its limit.

## Fix

With patch 0165, `Thaw` and `Continue` return only once the guest fits, as `Restore` does. If it cannot, the wake fails and nothing is delivered.

## Test

    go test ./test -run 'TestALimitBelowPid1SpendsNoRequest'

## Cost

A guest that is within its limit pays one atomic load.

## Review

A second engineer read the patch, and reran its test under load. It held. No new case was tried.
