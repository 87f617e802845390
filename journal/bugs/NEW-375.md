# NEW-375. A timer's job was cut when the node that had fired it stopped

## How it showed

The reviewer of [NEW-235](NEW-235.md) followed up the cost that its entry names. A guest sent the header of its answer to a timer's call, and went on with the job.
Another node had fired the timer. When that one stopped or died, the guest's own node hung up a second later, and put the actor to sleep with the job half done.
The timer had gone, so nothing woke the actor again. Any rolling restart could do that. It breaks promises 106 and 122.

## Cause

The actor's node took the firing node for a client that had gone.

## Fix

The actor's node reads the answer to a timer's call to its end, whether or not anybody listens (`endWithClient` in `internal/node/call.go`).
It is still ended as any stream is: by `--max-busy`, a pause, or a drain or a stop of the actor's own node.

## Test

    go test ./internal/router -run TestATimersJobOutlastsTheNodeThatFiredIt

On a real cluster of three nodes, ten jobs of 30 s ran to their ends while one of the other nodes stopped and one was killed.
In an earlier trial, one job of eight had not finished 15 s after it should have. Its timer may have been late, since a node had died, but that trial did not record when it fired.

## Cost

A call whose firing node has gone no longer counts towards the 64 of [NEW-236](NEW-236.md). So each restart of that node allows a guest 64 more, until its `--max-busy` ends them.

## Review

The tester of the core found the same bug separately, and made the same change. The round `timer-jobs-beside-a-stop` of the check of the promises shows it on a real cluster.
Without the change, two rounds cut 4 of 12 jobs. With it they cut none of 12.

A third engineer tried jobs that write 8 MiB after the firing node may have gone, which is more than the node buffers. Some were event streams, and some set a timer.
One of two nodes was killed, and all nine jobs that it did not itself host ran to their ends. The trial did not record which node had fired each.
