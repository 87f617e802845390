# CHC-8. A repeat named a checkpoint that had failed

## How it showed

`TestScenarios/no-log` failed in a whole run. Two routers got one id at the same moment, while two store servers were cut off. The first answer named checkpoint 15, and its replay 14, which was never complete.

## Cause

A durable answer is kept with the checkpoint that it expects. If that save fails, the node names a later one, and keeps the answer again. A repeat that had already read the answer waited for the same save, and sent what it had read.

The race is old, and the checker excuses it if a client has asked for durability. Here the node had chosen that by itself. [KB-14's fix](KB-14.md) has it do so after a guest's first exit, so more answers are exposed.

## Fix

After its wait, the repeat lets the first answer settle its header, and reads that field again. To name the repeat's own result was weighed: a later repeat would then differ from the first answer.

The second copy of the answer is only in the checkpoint after the one that it names. So after a crash just then, a repeat can still name the failed number, which is lower than the true one.

## Test

    go test ./internal/router -run TestARepeatNamesNoCheckpointThatHasFailed

It failed three times of three without the fix. The scenario was not changed.

## Cost

A repeat of a durable answer reads the kept answer twice.
