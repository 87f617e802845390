# NEW-130. An orderly stop on a full or absent store lost acknowledged work

The audit's inventory called it D3.

## How it showed

A node with an unsaved actor was told to stop while its store was full. It tried to save for two minutes, and then ended. The actor was rolled back.

## Cause

The stop had a deadline. `torpor up` and the systemd unit each had another, after which they killed the node.

## Fix

A node does not end while it holds an actor (`awaitSaves` in `internal/daemon/drain.go`). It keeps its lease and tries its saves as before, so the fences are as they were.
Its log says what it waits for, and it still takes a DELETE or a reboot. It gives up only when it has had nothing to save for two minutes, or when its own registry has stopped.
`torpor up` and the unit wait for as long as the node does, with the exceptions in [NEW-195](NEW-195.md). Only the clusters of tests and benchmarks still kill a node after three minutes.

We considered keeping the cut on the node's disk, and finishing the save at the next start. That disk is often the one that is full.
And another node would wake the actor from its older checkpoint meanwhile, unless the actor were made to wait for a node that may never return.

## Test

    go test ./internal/daemon -run TestAStopWaitsForAStoreThatIsFull

## Cost

A stop can take for ever, and then an operator must mend the store or send SIGKILL. So can that of a node which is cut off from the registry while it has unsaved work.
A machine that shuts down after the registry's other members waits until systemd's own limit for a shutdown.
A node that has closed its listener, because others served when its stop began, needs one of those to take the DELETE.

## Review

Real clusters were stopped with many faults left in place. Some stops never ended, though waiting could save nothing or `torpor up` could have removed the obstacle. [NEW-195](NEW-195.md) mends that.
