# Sweeping packs that are on other machines

2027-01-10. Status: in use.

A sweep could read only a folder. It now reads a store server's files on the same machine, the disk cache, and the servers of other machines.
A wake that reads 400 MiB through the servers takes 1.06 s against 1.47, and a quarter less processor time. Beside its packs it takes 0.54.

    sudo UP=--direct-reads=false unshare -n sh -c 'ip link set lo up; journal/file-sweeps/drive.py bin/torpor build/python.tar 4 400 100 53688 cold:memory cold:memory cold:memory'

The four nodes, their servers and the guest shared four cores of a busy virtual machine. The request computes a CRC of all 400 MiB, which are random.
Each figure is one wake of an actor whose history says that it is heavy, with a cold page cache. `tc` capped the loopback device. Times are in seconds.

| | the request | the node's processor time | the servers' |
|---|---|---|---|
| beside its packs | 0.51, 0.57 | 0.74, 0.82 | 0 |
| through the servers, as loose frames | 1.54, 1.37, 1.52 | 2.77, 2.51, 2.43 | 1.1 |
| **through the servers, swept** | 1.09, 0.98, 1.12 | 1.64, 1.61, 1.78 | 1.0 |
| at 10 Gbit/s, loose | 1.46, 1.48 | 2.6 | 1.1 |
| at 10 Gbit/s, swept | 1.22, 1.16 | 1.9 | 1.0 |
| at 1 Gbit/s, loose | 3.82, 4.53 | 3.6, 4.0 | 1.3, 1.8 |
| at 1 Gbit/s, swept as far as it will | 3.77, 3.68 | 3.1, 2.3 | 1.3, 1.1 |

The line alone takes 0.36 s at 10 Gbit/s, and 3.6 at 1. So the slow link is full, and on the quick one these four cores are.

## The design

Each stretch goes to the server of its three that has the fewest of this node's calls open, and is read straight into the sweep's buffer.
There is no hedging. If a stretch takes 150 ms, sweeps leave the servers alone for 2 s, and their pages go the old way, which hedges and lets faults pass.
Stretches under 256 KiB go that way too, since it puts 32 of them in a request.

A far stretch is still copied to the disk cache, and the next sweep reads it from there. That also serves a node whose store is a bucket. We did not time it.
A local or cached stretch that is wholly in the page cache is read from there, because a pack that was just saved would otherwise be written out first, and read back.

## Placement is unchanged

A wake already asks the three nodes that have the packs before any other. In 40 s of `torpor sim steady`, 378 GB crossed the links, which is twice the 189 GB that were stored.
So the saves' copies were all of the traffic, and no wake read from afar. A save's copies go to the actor's group, whichever node makes them.
An actor strays only when all three nodes decline it. We did not measure how often that happens in a storm, and a record does not say whether its actor is heavy.

## What stands in the way

A far sweep still costs 1.9 s more of processor time than a near one. In a profile of three, each had:

| | seconds |
|---|---|
| the server: its read through the page cache, then TLS and TCP | 0.37, and about 0.45 |
| the node's TLS and TCP | 0.26 |
| the copy in the disk cache, and its removal | 0.29 |
| that copy's buffers, and their collection, which a pool has since removed | 0.15 |

Packs are encrypted already, so plain `sendfile` would save most of the first two rows. We did not build it, since it needs a port without TLS.
