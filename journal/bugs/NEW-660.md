# NEW-660. The test of NEW-611 failed if the registry stalled as it made the fork

## How it showed

The reviewer of [NEW-611](NEW-611.md) suspected it. With a stall of 3.5 s added just after the fork's write, `TestAForkThatMayBeMadeIsNotRefused` failed.

## Cause

The test was wrong. Its first call made the fork, and rightly got `unconfirmed`, but never saw the fork. The test then made a second call with the same name.
That call made nothing, and was rightly refused, and the test blamed it for the first call's fork.

## Fix

Each call has a name of its own. The test demands the same as before.

## Test

It passes with the same stall.

    go test ./internal/gateway/e2b -run TestAForkThatMayBeMadeIsNotRefused

## Cost

None.

## Review

A second reader read the change. The first form was wrong, and this one makes the same demand.
