# USE-4. `actor fork` and `actor snapshot` gave no sign of a rollback

## How it showed

A model that tested the clients found it. After a crash, both made copies that lacked an acknowledged write, and printed only their success.

## Cause

They ignored the count in their answers.

## Fix

They warn a caller that had seen a lower count, as `actor call` does.

## Test

    go test ./cmd/torpor -run TestEachCallerIsWarnedOfARollbackOnce

## Cost

None.
