# NEW-117. After a long outage, a dead writer of the catalog was replaced only after 30 s

## How it showed

The audit's inventory called it R6, along with two other faults. A moved store server could not enrol during a rebuild, which [REG-8](REG-8.md) ended.

The third, a change of the secret that could not be finished, is [NEW-240](NEW-240.md).

## Cause

While the mark stands still, each writer is given longer, since the fault is probably the store's. That held for a writer that had died, too.

## Fix

A writer whose node has no lease is given 3 s.

## Test

It fails without the fix.

    go test ./internal/catalog -run 'TestADeadWriterIsReplacedSoonAfterALongOutage'

## Cost

During a long outage of the store, a node that stands by reads the registry up to twice as often.

## Review

A reviewer saw the test fail without the fix. To replace a writer too soon costs only time.
