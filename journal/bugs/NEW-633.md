# NEW-633. Two tests of the catalog failed if their node was idle for 3 s

## How it showed

At a load of 150, `TestNoSnapshotHidesThatTheStoreWasPutBack` and `TestANodeConfirmsNothingByTheSegmentsOfAnotherStore` each failed once, while [NEW-630](NEW-630.md) was being tested.

## Cause

The tests were wrong. A client that has had no answer for 3 s has lost touch, and checks the registry against the store.
That check found the old store first, and disowned the registry, which stops a node. The tests looked for the reason only in the writer's own error.

## Fix

They, and four like them, also take the reason from the disowned client. It must still be the same reason.

## Test

With a sleep of 4 s added, both failed as they had under load, and both pass now.

    go test ./internal/catalog -run 'TestNoSnapshotHides|TestANodeConfirmsNothingByTheSegments'

## Cost

None.

## Review

A second reader finds the six tests as strict as before. Each still needs the same reason, and fails if the node has none.
The other checks in them are unchanged. They passed 6 times of 6 while their process was stopped again and again, for up to 4 s.
