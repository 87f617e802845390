# KB-26. A large cluster is slow to serve again after its store has frozen

This bug is open. It is also KD-23, KD-28 and KE-9.

## How it showed

[The fleet of 1,000 nodes](../fleet-collapse.md) showed it. It shows with 150 nodes too, at 40 wakes a second, with nine store servers frozen for 20 s.
These are all the runs, on a shared machine of 32 cores. No answer was reported wrong.

| servers | machine's load | p99 before the freeze | the catalog stood for | slowest request |
|---|---|---|---|---|
| as they were, with the registry on a disk | about 50 | 33 ms | 34 s | 70 s |
| as they were | 49 to 72 | 74 ms | 28 s | 35 s |
| with the fix below | 68 to 361 | 427 ms | 34 s, and later 55 s | 276 s |
| with the fix below | 84 to 329 | 6,936 ms | 53 s, and later 55 s | Our time limit ended the run. |

In the last two, the fleet got about four cores. **So they do not show that the fix helps, and they are worse than the first two.** It needs a run on a quiet machine.
They do show that a fleet which is short of processors can stay behind for minutes, while its catalog's writer is replaced again and again.

## Cause

It is known only in part. In the second run the servers still seemed silent 8 s after the thaw, and 101 nodes could open no log.
By the code, each frozen server gets hundreds of connections a second, from pings and from tries at a log. After the thaw it signed a reply to each, though its client had long gone.

## Fix

Every internal port now closes such a connection before its handshake. A server that hangs gets only pings, and a living writer stays: see [an outage must not make work](../outages-make-no-work.md).

With the test's 150 nodes, on a quiet machine, the slowest request then took 22.7 s, with no takeover. **With 1,000 nodes it took 85 s, and a dark zone gave other actors a p99 of 31 s.**
That machine had run out of processors. The bug stays open until a larger one has shown whose fault that is.

## Test

    go test ./internal/support/handshakes
    sudo HEAVY_KNOWN_BUGS=1 KNOWN_BUGS=fail go test ./test/fleet -run TestAFleetServesAgainSoonAfterItsStoreThaws

## Cost

One more system call for each new connection.
