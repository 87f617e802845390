# SBX-6. System V segments, and attributes of files in /dev/shm, crashed the guest

## How it showed

Short processes that each left a segment or some attributes behind got the actor rolled back.

## Cause

No kill frees either, and nothing bounded them, so the killer went on until it reached pid 1.

## Fix

Patch 0166 counts both against the half of the memory that tmpfs has, and gives `ENOSPC` beyond it. Attributes are in the sentry's heap, so they count five times.
`TestMemoryHogs` expected its hog of attributes to crash. It now demands `ENOSPC`, and that the actor still sleeps.

## Test

    go test ./test -run 'TestLeakedSegments|TestTmpfsAttributes'
    go test ./test/attack -run TestMemoryHogs

## Cost

A segment counts at its full size from its creation, so `shmget` of more than half of the memory now fails even if little of it would be touched.

## Review

A second engineer ran PostgreSQL 15 with `shared_memory_type=sysv` under pgbench, in a guest of 1 GiB that was moved every second. It held.
The change to `TestMemoryHogs` is stricter: the hog must now get an error and live, where it had to crash.
