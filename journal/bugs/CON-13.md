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

A fork takes over what is left of the hold at its first call, as it does a job.
