# NEW-514. `torpor actor call` reported a request that had run as failed

## How it showed

A reviewer read it, and a test showed it. On `already_ran` the command exited with 1, which means that it failed. A script that runs
a failed command again would run the request twice. The command gets that code by itself, when it repeats a call whose large answer was lost.
That breaks promise 161.

## Cause

`advise` in `cmd/torpor/errors.go` had no case for that code.

## Fix

The status is 4, and the hint says that the request has taken effect.

## Test

    go test ./cmd/torpor -run TestACallThatAlreadyRanIsNotReportedAsFailed

## Cost

None.

## Review

The reviewer only read it, and found nothing.
