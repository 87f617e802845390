# SBX-1. A process that forked after a wake was killed, or crashed its sandbox

## How it showed

A process of 1,000 MiB forked after a wake and wrote one page in six. It died of `SIGSEGV`, or the sentry panicked in `munmap`.
The harm added up over wakes: stock Redis lost its background save in the eighth.

## Cause

For speed, patch 0001 broke copy-on-write one page at a time while memory was cold, where stock gVisor copies 2 MiB.
Each copy is a host mapping of its own, and the host allows a process 65,530.

## Fix

That line of patch 0001 is gone. Patch 0160 also lets the sentry survive the limit: see [KNO-10](KNO-10.md).

## Test

    go test ./test -run 'TestAForkAfterAWake|TestForksOverManyWakes'

## Cost

The first write to a shared page after a fork now fetches and copies the 2 MiB around it, as it does in a guest that never slept.
We woke a guest with a heap of 128 MiB from a store in RAM, forked it, and wrote 60 scattered pages, three times on a busy machine.
The writes took 280 to 350 ms, where they had taken 54 to 106 ms. The guest then had 158 MiB resident, where it had had 8 MiB.
The copies count against its limit. With a remote store the wait is longer, which we did not measure.

## Review

A second engineer read the change, and reran `TestAForkAfterAWakeKeepsItsSandbox`. It held.
Stock Redis with 400 MB began ten background saves over 24 moves, and neither it nor its sandbox died.
But no save was seen to finish. The trial's disk was too small for the dump, and a second trial ran out of time. So that case was not confirmed.

It has been since, by hand. Debian's Redis 7.0.15, with 627 MiB in two million keys, got a `BGSAVE` and 6,000 writes after each of 12 wakes, nine from a parked image and three from the store.
All 12 saves succeeded, nothing was rolled back, and `redis-check-rdb` read every key of the last dump.

A third engineer read the change that made `test/wake_gaps_test.go` parallel. No story, size or assertion has changed, and each control still runs before its wakes, so the tests are as strict.
Each large guest now gets a node of its own with 4 GiB, so these tests no longer meet other guests on their node.
