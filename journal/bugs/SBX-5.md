# SBX-5. The OOM killer blamed a small pid 1 for memory that its children held

## How it showed

Pid 1 was killed when its children had tens of thousands of mappings or timers, or when one filled a memfd of which it had mapped a page.

## Cause

The sentry's heap was divided among processes by their open files alone. A memfd counted for nobody once any page of it was mapped.

## Fix

With patch 0165, mappings, timers and watches count towards a share of the heap, and a memfd's pages that nobody has mapped count for its holders.
Both are guesses, so neither counts against pid 1. When the heap is too large, pid 1 is the last to be chosen.

## Test

    go test ./test -run 'TestAChildsMappingsDoNotKillPid1|TestAMappedMemfdCountsForItsHolder'

## Cost

If pid 1 itself leaks pipes or memfds, its children are killed before it is. The time was not measured.

## Review

A second engineer read the patch, and reran its tests under load. They held. No new case was tried.
