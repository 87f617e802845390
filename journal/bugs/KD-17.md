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

## Review

A model that tested this fix found that a sandbox which only computed was never marked (RWX-1). Its node was killed after 3 s of that, and no rollback was counted.
The node read the processor time only of idle guests, which a background actor never is. Such an actor is now marked once it has used 200 ms since its cut.
That costs a read of its cgroup at each look while it has no mark. Lighter work in memory alone, which nothing has shown, stays uncounted, as an idle guest's does.

    go test ./internal/router -run TestACrashCountsWhatWasComputedInTheBackground

## What is left: F3 of the failure model

That light work is still uncounted, and no fix is possible within promise 265, by which a guest that only polled counts no rollback.
A poll wakes, changes a few words of memory and blocks again, and so does a counter. To count every wake would bring this bug back for any sandbox that runs a server.

We ran four E2B sandboxes whose Python thread woke every 2 s, and killed their node 35 s after their last calls:

| the thread | rollbacks |
|---|---|
| only slept | 0 |
| counted in memory | 0 |
| counted, and a request had just read the count | 1 |
| counted, and printed to a command's open stream | 1 |

With ten wakes a second, on a busy machine, all four counted one. By reading, no byte of the guest's reaches a client with no mark: a delivery, an open stream, outbound traffic and the log each set it.
A refusal with `port_closed` spoke of the guest's state without one, and now sets it too: `TestTheRecordIsMarkedBeforeAPortIsSaidToBeClosed`.

    go test ./internal/router -run TestACrashThatUndoesOnlyUnseenLightWorkRaisesOnlyTheEpoch

## Again: a crash undid a lull, and a commit in `/dev/shm`, with no count

### How it showed

A model that tested the clients had a sandbox commit to SQLite in `/dev/shm`, and killed its node 21 s later. The row was gone, and nobody was told.
A model that read the suite found that the marked test of light work had been turned round (EAS-4).

### Cause

A tmpfs counted no changes, and a poll did not mark the record.

### Fix

A change to a file in a tmpfs counts as any other (patch 0721). A memfd and shared anonymous memory do not.
A background actor's record is marked before each turn that the network has not caused. That mark does not end the lull, so a poller is still saved once in ten minutes.
The turn in which the guest agent closes a saved request's connection has such a cause, so the first fix above still holds. This replaces what is said above of F3 for sandboxes.

### Test

    go test ./internal/router -run TestACrashCountsLightWorkInTheBackground
    sudo make test TESTS='-run TestACrashCountsAChangeInATmpfs ./test/durable'

The first is the marked test of before, with its mark off.

### Cost

One step in the node's log after each checkpoint of a sandbox that polls. After a crash, its client gets one error, even if the polls changed nothing that matters.
Each save drops the mappings of files in a tmpfs, so the guest faults on them again. That was not timed.
