# NEW-60. One failed open of its index made a vacuum empty a whole volume

## How it showed

It was found by reading, during the work on [STO-1](STO-1.md). A test then hid a volume's index for a moment, and after the vacuum the server had none of that volume's packs.
A server that is out of descriptors meets the same error. If all three servers of a pack did, the pack was lost.

## Cause

SeaweedFS's `LoadFromIdx` and `SaveToIdx` returned no error when they could not open their file. So the vacuum copied nothing, or indexed nothing, and committed.

## Fix

Patch 0002 returns those errors, so the vacuum fails and the volume stays as it was.

## Test

    go test ./internal/storage/store/seaweed -run TestAVacuumThatCannotOpenTheIndexDoesNotEmptyItsVolume

## Cost

None.

## Review

A second engineer saw the test fail with the old server, with "pack not found", and pass with the patch.
