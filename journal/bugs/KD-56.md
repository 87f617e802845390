# KD-56. An emptied store server was still filling after 60 s

## How it showed

The check of the promises saw it once, with seed 150301, on a saturated machine. With seed 170101 the same round took 45 s, at a load of about 45 on 32 cores.

## Cause

**Each question about readiness slowed the repair that it waited for.** All of a node's repair shares one rate, of 64 MiB/s.

- The first answer to each node that asked repaired every volume that lacked at most 16 packs. The review did so too, at the same time and from a list of its own.
- Every answer read one whole pack of each volume that lacked any, to see that it could be copied.

Repair also shared the lowest class on a node's link with backups, exports, compaction, scrubbing and the filling of guests.

- The oldest job of a class goes first, and each of repair's transfers counted as a new job. So repair made no copy for as long as any older job had a read waiting.
- Each transfer was reckoned at 4 MiB, which is twice the link's usual window. So a node made one at a time, though it repairs four volumes at once.

We first took the link for the whole cause. With only that mended, the round took 48 s at a load of 150, and `rebuild-without-a-store` took 54 s.

## Fix

One repairer at a time works on a volume of a node, and lists it first. Answers read at most one sound pack of a volume in 30 s.

Repair has a class of its own, after uploads and before other background work. Once a job has read a pack, its other transfers count for that pack's true size.
The scrubber's reads of packs stay in the lowest class.

## Test

    go test ./internal/storage/store/repair -run 'TestAskingWhetherAServerIsFilled|TestAServerIsFilledWhileOlder'
    go test ./internal/policy/iopriority -run TestRepairGoesBeforeOlderBackgroundWorkAndStarvesNone

Without the fix, 225 lost copies took 1,296 reads, where each needs three. Behind other work, a server that lacked at most ten packs was not filled in two minutes.
With the fix, the check's round took 16 s, in one run at a load of over 100.

## Cost

Each class may always have one transfer in flight. So while repair and other background work both run, a fault on a slow link can wait behind one more pack.
A backup is slower while a server is being filled. A pack that cannot be copied may keep a server `filling` for 30 s longer.

## Review

A model read the queue, and measured nothing. Faults, prefetches and uploads do not count repair's bytes when they start. A backup keeps one transfer in flight, so it slows and does not stop.
It shares that one with the filling of guests and with compaction, which slow too.
