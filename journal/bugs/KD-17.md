# KD-17. A running E2B sandbox reported a rollback after a crash that had lost nothing

## How it showed

A model that tested new code saw it, and another showed that the report was false. A command wrote a file and synced, and its node was killed 2 s later. The file was kept, and the SDK's next call said that work had been undone.

## Cause

A background actor counted as having work for as long as it was awake, so no commit cleared its mark.

## Fix

It is now marked as [an idle guest](../unheld-work.md) is: by a request, a stream, a hold or a call, and once it changes a file, writes output or computes for long. It is still saved as often.
Our first version did only that, and failed `faults.test.mjs`, whose sandbox crashes between two ticks. So one that is woken for its work, or that changes files
with no request, is still taken to be at work until a checkpoint finds nothing changed.

The report proposed to clear the mark only if the guest has not run since its cut. But the guest agent always runs after the cut of a durable answer, to close that connection.

## Test

    go test ./internal/router -run TestACrashThatLostNothingIsNoRollback

## Cost

None.
