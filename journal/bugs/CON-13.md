# CON-13. After a pause, no call began the hold of `--keep-awake` again

## How it showed

A model that tested the clients found it. A job of 30 s was at step 10, and asleep, 45 s after the call that should have kept it awake.

## Cause

Only the answer to the command's start asked for the hold.

## Fix

Every answer of the guest agent asks for what is left of it. Time asleep does not count.

## Test

    go test ./internal/agent -run TestEachAnswerAsksForWhatIsLeftOfAHold

## Cost

None.

## Review

A model that tested this fix found that a fork took over what was left of the hold at its first call, though a fork is promised to have none (RWX-4).
The guest agent now forgets the hold when its actor's id changes.

    go test ./internal/agent -run TestAForkAsksForNoHoldOfItsSource
