# SCH-2. A guest that loads computes without a worker while its node stalls (open)

## How it showed

A model that tested the loading stage stopped a node of one worker for 1 s, at 15 moments of a wake. Twice its two guests used 1.8 s of processor time in that second.

## Cause

The node polls a guest that loads, and stops it. A node that does not run stops nobody. The guest goes on until it needs a page. No data or answer is at risk, since its output still waits for the lease.

## Fix

None yet. The sentry should get the budget with its restore, and stop the guest by itself unless the node has lifted it. That would also bound a guest on many processors, which can pass the budget between two looks.

## Test

    sudo go test ./test -run IsStoppedThoughItsNodeStalls

## Cost

None.
