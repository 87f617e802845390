# NEW-980. A thawed member took a minute to catch up

## How it showed

In [the check of the promises](../promises-check.md), the registry's leader was frozen for 20 s. It served no read for over 60 s after its thaw, so `torpor ready` failed.

## Cause

The new leader probes such a member. It sends up to 1 MB of entries again for each heartbeat that the member answers, and each linearizable read makes a heartbeat.
The thawed member answers thousands of old heartbeats at once, and must then read a copy for each. We read that in raft's code, and did not count the messages.

We first suspected the transfer of a snapshot. But under writes alone, which made a snapshot necessary, seven thaws took at most 0.7 s.

## Fix

[A patch](../../third_party/etcd/patches/0003-no-flood-of-probes.patch) has etcd repeat an append at most once in two heartbeats.

## Test

Six clients each made twelve reads for each write, and the leader was frozen for 14 s, twelve times. These are the seconds until it served again, on a busy machine.

| | each thaw |
|---|---|
| before | 6.2, 0.2, 0.5, 2.2, 0.5, 2.5, 0.2, 4.7, 1.3, 2.3, 0.5, 0.2 |
| after | 0.1, 0.5, 0.2, 0.2, 0.2, 0.2, 0.2, 1.3, 0.5, 0.5, 0.2, 0.2 |

That did not bring back a whole minute, so it is likely, and not proved, that this was all of it. The round `freeze-leader-and-store` is the only lasting test.

## Cost

A probe that is really lost is repeated up to 100 ms later.
