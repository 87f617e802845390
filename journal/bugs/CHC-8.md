# CHC-8. A repeat named a checkpoint that had failed

## How it showed

`TestScenarios/no-log` failed in a whole run. Two routers got one id at the same moment, while two store servers were cut off. The first answer named checkpoint 15, and its replay 14, which was never complete.

## Cause

A durable answer is kept with the checkpoint that it expects. If that save fails, the node names a later one, and keeps the answer again. A repeat that had already read the answer waited for the same save, and sent what it had read.

The race is old, and the checker excuses it if a client has asked for durability. Here the node had chosen that by itself. [KB-14's fix](KB-14.md) has it do so after a guest's first exit, so more answers are exposed.

## Fix

The first fix had a repeat wait for the first answer to settle its header, and read the kept answer again. But the mended answer was only in the checkpoint after the one that it names. So after a crash just then, a repeat still named the failed number.
It also left the answer unmended if its client had gone, or if its body ended after the header had been sent.

Now the incarnation remembers which of its checkpoints have failed, and renames the kept answers just before the next cut. So no complete checkpoint holds an answer that names a failed one. The first answer and its repeats take the number from the same list.
To name the repeat's own result was weighed: a later repeat would then differ from the first answer.

A renamed answer that the ledger had dropped meanwhile came back as the newest, and pushed out one of the last 64. The first fix did that too.
Such an answer is now forgotten: see `TestOnlyAnAnswerThatIsStillHeldIsRenamed` in `internal/node`.

## Test

    go test ./internal/router -run 'TestARepeatNamesNoCheckpointThatHasFailed|TestARepeatAfterACrashNamesNoCheckpointThatHasFailed'

Each failed three times of three without its fix. The scenario was not changed.

## Cost

A node holds a second reference to a durable answer of up to 64 KiB, until the cut after its checkpoint.
