# SBX-11. A guest that had allocated more than 1 TiB could not be saved

## How it showed

A process mapped 1,100 GiB with `MAP_POPULATE`, and touched two pages. Every pause was then refused.

## Cause

The pager's map ends at 1 TiB, and nothing bounded the sentry's memory file.

## Fix

Patch 0166 ends the memory file at 1 TiB too. An allocation beyond that fails with `ENOMEM`.

## Test

    go test ./test -run 'TestAHugeMappingCanBeSaved'

## Cost

None.

## Review

A second engineer read the patch, and reran its test under load. It held. No new case was tried.
