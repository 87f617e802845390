# SWM-3. Sweeps began however far a node was past its bound

## How it showed

By reading.

## Cause

The sweeps in progress could always take a sixteenth of the guests' RAM. One that had ended no longer counted, so the next could begin before any room had been made.

## Fix

What the guests hold beyond their RAM is taken off that sixteenth.

## Test

    go test ./internal/node -run TestSweepsTakeAtMostASixteenth

## Cost

A heavy guest on such a node faults until there is room.
