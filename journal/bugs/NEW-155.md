# NEW-155. Hard links in /dev/shm, semaphores and messages crashed the guest

## How it showed

The audit's inventory called it G1, and [SBX-6](SBX-6.md) and [SBX-8](SBX-8.md) ended its segments, attributes and limits.
Each tmpfs mount still had inodes of its own. We also found that short processes could leave any number of hard links, System V semaphores or messages behind, until the guest crashed.

## Cause

These are in the sentry's heap, no kill frees them, and nothing bounded them.

## Fix

With patch 0188 all mounts share one limit on inodes, and each further name of a file counts as one, as on Linux.
Semaphores and messages share the half of the memory that tmpfs has. Beyond it `semget` and `msgget` give `ENOSPC`, and `msgsnd` gives `ENOMEM`.

## Test

    go test ./test -run 'TestLeakedLinksAndSystemVObjects|TestWhatNoKillFreesSharesOneLimit'

## Cost

A guest that has used up its inodes in one tmpfs cannot mount another. The time was not measured.

## Review

A refused mount leaked, which is [NEW-220](NEW-220.md). Ordinary programs are far from the limits, by arithmetic: a guest of 1 GiB has 32,768 inodes and links in tmpfs, an empty mount takes one,
and a set of 17 semaphores, as PostgreSQL can make, counts as 10 KiB. `npm` and `/tmp` use the volume, whose links do not count. But `semget` and `msgsnd` now fail while `/dev/shm` is full.
