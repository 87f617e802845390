# KD-39. After a cluster's folder was put back, a guest's OpenSSL drew the same keys again

## How it showed

A model that read the journal suspected it, and another showed it. A stopped cluster's folder was copied, a guest drew a key, and the copy was put back. The guest drew that key again.

## Cause

The generators were seeded again only if the uid or the count of rollbacks had changed. Nothing in a cluster that has been put back whole can know that.

## Fix

Patch 0406 has OpenSSL seed itself again after every restore, which covers Python's `ssl` and Node. The number that it gets for a pid is now random, since a count of restores would wrap.

The report proposed a new lineage at each start of a node. That would zero the pages with `MADV_WIPEONFORK` at a plain wake, which must change no memory.
So those pages, and `/proc/torpor/generation`, still cannot tell of such a copy.

## Test

    go test ./internal/sandbox/gvisor -run TestACopyDrawsOtherRandomNumbers

## Cost

Each generator reads the kernel once after a restore. Each `getpid` of a restored process has its caller looked at, as in a fork. An actor gets the fix at its next reboot.
