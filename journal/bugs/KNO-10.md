# KNO-10. A guest that touched 70,000 scattered pages of one shared mapping crashed

## How it showed

The guest used 273 MiB of its 2 GiB, and its sandbox died with `cannot allocate memory`.

## Cause

gVisor makes a host mapping for each piece that is touched. It did not survive `ENOMEM` at the host's `vm.max_map_count`.

## Fix

The host's mappings are only a cache. When an `mmap` or `munmap` in a guest's host process gives `ENOMEM`, patch 0160 removes all of that process's mappings
but the trampolines, and tries again. That covers faults, unmapping, and the stack of a new host thread.

## Test

    go test ./test -run 'TestScatteredPagesOfASharedMappingDoNotCrashAGuest|TestScatteredPagesSurviveASleep'

## Cost

None below the limit. A process that keeps using more pieces than the limit faults on each of them again and again, so `torpor doctor` still suggests a higher one.
The pager may also miss that those pages were used, and prefetch fewer at the next wake. Neither was measured.

## Review

A second engineer read patch 0160, and reran `TestScatteredPagesSurviveASleep`, which starts threads at the limit. It held.
