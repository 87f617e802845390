# NEW-482. Two drains at once drained the last node without `--force`

## How it showed

The third tester of the operator's tools found it, with no fault. Of two nodes that were drained at once, both were drained in 8 of 10 rounds. That breaks promise 202.

## Cause

The router checked its own list of nodes, and then sent the order.

## Fix

After its order, the router asks the other nodes. If all of them are draining, it takes the order back, and refuses.
Of two at once, both may be refused. A refused drain may have put some actors to sleep. A router that dies between the two steps leaves its drain in place, but has confirmed nothing.

## Test

    go test ./test/scripts -run TestTwoDrainsAtOnceLeaveANodeServing

## Cost

A drain asks every node once, and waits a moment for one that is frozen.

## Review

The test passed on a busy machine. But a node that is slow to answer was taken to be serving: see [NEW-545](NEW-545.md).
