# NEW-173. A guest was refused lookups while others had used up the budget for connections

## How it showed

The review of [KNO-3](KNO-3.md) suspected it. With the budget used up, a guest that had its eight connections could resolve no name.

## Cause

Lookups and connections shared the eight flows of which a guest is assured. So a lookup that had just been answered could also take the place of the connection that followed it.

## Fix

A guest is assured of eight of each.

## Test

    go test ./internal/sandbox/network -run TestAGuestCanLookUpANameWhenTheBudgetIsUsedUp

## Cost

Each guest can pass the budget by eight lookups, which hold little.

## Review

A second engineer found no way round the fix by reading. The test fails without the fix, and passed 40 times under the race detector, on one processor and on 32.
