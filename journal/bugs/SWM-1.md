# SWM-1. A guest that was parked with no image was loaded again at once

## How it showed

A new system test expected a sweep at the wake after a parking. `torpor_sweeps_total` rose during the parking instead, and all 192 MiB came back.

## Cause

The sentry faults on a page as it finishes a lowering. With no image, that page comes from the packs, and a guest that is swept from the start is swept at its first such fault.

## Fix

No sweep begins between the start of a lowering and the next wake. That also holds for the sweep of a small actor's own pages.

## Test

    go test ./internal/sandbox/pager -run TestAFaultOfALoweredGuestBeginsNoSweep
    sudo go test ./test -run TestASweptGuestStaysIntact

## Cost

Such a wake now loads its memory, which it had found in RAM.
