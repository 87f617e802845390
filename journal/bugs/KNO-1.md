# KNO-1. Guests that write files can deadlock a node that has a limit on memory

## How it showed

A node of 1 GiB ran in a cgroup of 1,280 MiB. Four guests each kept 150 MiB and wrote large files. Within a minute nothing moved, and SIGKILL could not end the node.

## Cause

When the cgroup is at its limit, an allocation in the node or its volume server makes the kernel reclaim from all of it.
On cgroup v1 that can wait for the writeback of a guest's page, which only those two processes can serve.

## Fix

This is open. It has become rarer, since the fix of [KNO-4](KNO-4.md) stops guests that grow, and counts their cached files as growth.
The first test's node then stays short of its cgroup's limit, at 974 MiB of 1,280, so that test passes. Nothing has changed in what happens at the limit.
The second test lowers the limit to 800 MiB after the node's start, as another program in that cgroup would. The node deadlocked in 2 of 2 runs, within about 10 s.

- We tried to leave the node its true part, 512 MiB, when the sandboxes' own limit is set. The node did not deadlock, but a guest that was within its limits was killed, since guests grow faster than they are stopped. We did not keep that.
- We tried to leave nothing to write back, by mounting volumes with `sync`. In one run nothing deadlocked, but three writers were ended for lack of memory, and the fourth had not finished after 200 s.
  We did not keep that. Every write would wait for the node, and one page under writeback is still enough for the wait.
- `PR_SET_IO_FLUSHER` in both processes should end the wait itself. It needs `CAP_SYS_RESOURCE`, which our test machine does not grant, so we could not try it, and have not added it.

## Test

    KNOWN_BUGS=fail go test ./test -run TestWritingFilesDoesNotDeadlockANodeUnderAHardLimit
    HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail go test ./test -run TestANodeThatReachesAHardLimitDoesNotDeadlock

The second marks only the deadlock.

## Cost

None beyond that of KNO-4.

## Review

A second engineer tried six other loads, once each, to make the test show the bug again. None deadlocked, so the test is unchanged, and may pass.

- One guest kept 600 or 750 MiB and wrote large files. Both runs took the machine to its limit of 1,280 MiB, and went on.
- One guest that kept nothing, two that kept 350 MiB each, and the test's four on a node of 1,280 MiB stayed short of the limit.
- With a machine no larger than `--node-memory`, a guest was ended for lack of memory.

That does not close the bug. A guest that is larger than the bound still reaches the limit, and nothing keeps the node from reclaiming there.
