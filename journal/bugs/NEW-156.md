# NEW-156. The OOM killer blamed a bystander for the buffers of pipes and sockets

## How it showed

The audit's inventory called it G3. One process had a byte unread in each of 1,000 sockets, and another leaked pipes of 1 MiB. The first was killed too.
The crashes of saves that G3 also names ended with [SBX-4](SBX-4.md).

## Cause

Every pipe or socket with unread data counted as 64 KiB, however much it held.

## Fix

With patch 0189 each says how much it holds. A descriptor that is in flight in a socket still counts for nobody.
We did not refuse writes with `ENOBUFS`, as the inventory suggested: that would fail a bystander's write as readily as the culprit's.

## Test

    go test ./internal/sandbox/gvisor -run TestTheHolderOfTheLargestBuffersIsTheVictim

## Cost

Not measured. The killer asks only when the heap is too large.

## Review

It was read, and its test was run again. It takes much the same locks as the check of readiness that it replaces.
