# NEW-510. A resume that was refused with 412 woke its actor

## How it showed

A reviewer of the request path noticed it, and a test showed it. A resume with a wrong `Torpor-Expect-Rollbacks` got `state_lost`,
and the guest ran all the same. A refusal should change nothing.

## Cause

Only the node compared the count, when the resume had its turn. That is after the wake.

## Fix

The router compares the count with the record that it has just read, as it does for a reboot. The count changes only with the fence.
A guest's request still wakes its actor first, since a repeat must get its first answer whatever count it expects.

## Test

    go test ./internal/router -run TestAResumeThatExpectsAnotherCountWakesNoActor

## Cost

None.

## Review

The reviewer read it, and ran its test 25 times on a busy machine. Nothing was found. It was not tried on real processes.
