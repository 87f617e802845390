# SWM-2. A heavy wake waited behind a background fill

## How it showed

By reading, and then in a test of the pager.

## Cause

A fill marks all absent pages as its own. A sweep that began later found nothing to load, and waited for the fill. That has a quarter of the buffers, and goes behind every other sweep of the node.

## Fix

A sweep calls off the fill's loads as it begins. The fill waits for the sweep, and then loads whatever is left.

## Test

    go test ./internal/sandbox/pager -run TestASweepDoesNotWaitBehindABackgroundFill

## Cost

The reads that the fill had in flight are made again. The gain was not measured.
