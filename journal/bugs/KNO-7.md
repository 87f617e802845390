# KNO-7. One tiny waiting actor locked out a large actor

## How it showed

An actor of 500 MiB was refused after 40 s on a node of 1 GiB, whose only other actor held 20 MiB under a hold.

## Cause

An actor that is larger than the bound ran only if no other was awake, and nothing made room for it.

## Fix

The others step aside for it, as in [RUN-1](RUN-1.md). It counts as alone once they have been lowered, if they then hold at most a quarter of the guests' RAM.

## Test

    go test ./test -run TestATinyWaitingActorDoesNotLockOthersOut
    go test ./internal/policy/schedule -run TestALargeActorRunsBesideLoweredOnes

## Cost

Such an actor takes the node past its bound by up to a quarter of the guests' RAM more than it did.

## Review

A second engineer read the scheduler's rule, and ran the reproduction and the tests of the bounds on RAM, which passed. The reproduction is unchanged but for its mark.
