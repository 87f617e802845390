# KD-56. An emptied store server was still filling after 60 s

## How it showed

The check of the promises saw it once, with seed 150301, on a saturated machine. With seed 170101 the same round took 45 s, at a load of about 45 on 32 cores.

## Cause

Repair shared the lowest class on a node's link with backups, exports, compaction, scrubbing and the filling of guests.

- The oldest job of a class goes first, and each of repair's transfers counted as a new job. So repair made no copy for as long as any older job had a read waiting.
- Each transfer was reckoned at 4 MiB, which is twice the link's usual window. So a node made one at a time, though it repairs four volumes at once.

The test below shows the first. The records of the check do not say how much of their time either took.

## Fix

Repair has a class of its own, after uploads and before other background work. Once a job has read a pack, its other transfers count for that pack's true size.
The scrubber's reads of packs stay in the lowest class.

## Test

    go test ./internal/storage/store/repair -run TestAServerIsFilledWhileOlderBackgroundWorkWaitsForTheLink
    go test ./internal/policy/iopriority -run TestRepairGoesBeforeOlderBackgroundWorkAndStarvesNone

Without the fix, a server that lacked at most ten packs was not filled in two minutes.

## Cost

Each class may always have one transfer in flight. So while repair and other background work both run, a fault on a slow link can wait behind one more pack.
A backup is slower while a server is being filled.
