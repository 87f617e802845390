# Waking where none of the bytes are

2027-01-05. Status: in use. The target of 1.5 times the floor is missed.

A wake on a machine that holds none of an actor's packs waits for one small read after another, and each is a round trip.
We found that a store server also read a whole pack of 4 MiB for the first of those reads. It now reads only what is asked for.
`full` still takes five times its floor, and no way of fetching can bring it under two and a half times.

    export TORPOR_URL=ROUTER,ROUTER TORPOR_TOKEN=TOKEN
    torpor bench full --tiers store --rate 0.5 --join REGISTRY --secret-file SECRET
    torpor bench workspace --tiers store

Those commands are for real machines, where we have not run them yet. Start the nodes on machines that have no store server, so that every wake from `store` is a remote one.
If the nodes do share machines with the servers, use `torpor bench full --tiers moved`, and read the phase `moved outside`.
Run the benchmark on a node's machine, because it measures the floor over its own link.

## How we measured

All figures are from one shared virtual machine of 32 cores, at a load of 90 to 180 unless we say otherwise. Trust the counts more than the times.
The cluster was `torpor up --nodes 4 --netns`, with a token bucket of 200 MB/s on what each node receives:

    tc qdisc add dev NODES_VETH root tbf rate 1600mbit burst 256k latency 50ms

This kernel has no `netem`. So a trial build made each request to a store server wait 2 ms before it was sent. That leaves out TCP's slow start,
and the registry had no delay. The trial build also gave the nodes machine names of their own, and logged each fault and each request.
A small read then took 3.5 to 4 ms in all. The template's files were cached at the node, as they usually are.

## What a wake of `full` waits for

These are medians of 16 wakes of one actor at its full size, before any change. The request touches 28 MB.

| part | requests | MB | ms |
|---|---|---|---|
| the prefetch, many requests at once and from all three copies | 145 | 34 | 215 |
| faults and reads of files, which the guest waits for | 153, of which 144 are one after another | 9 | 860 |
| the whole wake | 298 | 43 | 1,500 |

So the thousand round trips of our earlier runs are gone, and the prefetch already fills the link. An actor's very first wake has no working set yet, and made 527 round trips in a row.

**The target is out of reach for this guest.** Its floor is 140 ms for the bytes, and a warm time of [about 40](one-wake.md), so the target is 270 ms.
But each request reads 77 runs of memory and 50 files that are picked at random, one after another. Nothing can predict them, and each costs a round trip.
At 2 ms that is 254 ms on top of the floor, which makes 2.4 times the floor. To stream the whole actor in their place would take 7 s.
The design that avoids those trips is the one that we have: wake an actor [where its packs are](locality.md).

## A server read the whole pack

SeaweedFS checks a needle's CRC before it serves any range of it, so it reads all 4 MiB the first time. It remembers the result for 65,536 needles, until it restarts.
[locality](locality.md) noticed that, and went round it with direct reads. But so a server has seldom served an actor's packs before that actor leaves its group,
and each of the three copies pays for itself. A benchmark that wakes one actor again and again hides the cost after a few wakes.

A node checks every frame itself, so the server's check adds nothing. We patched SeaweedFS to leave it out when the request says so.
We found no request of the stock server that reads a range by its key without that check. A server of our own for ranges would have been far more code than the patch's five lines.

`BenchmarkFirstRead`, in `internal/storage/store/replica`, reads 64 KiB of a cold pack. The server read 4,100 KiB from its disk, and now reads 81.
These are the first five wakes of a new actor of `full` at `--scale 0.4`. Old and new ran alternately, each on a fresh cluster:

| run | load | MiB that the servers read from disk | first wake, ms | the next four, ms |
|---|---|---|---|---|
| old | 153 | 2,033 | 3,468 | 5,072, 3,284, 1,801, 1,531 |
| new | 166 | 520 | 3,330 | 1,105, 2,175, 1,345, 1,052 |
| old | 129 | 2,027 | 3,298 | 1,494, 1,359, 1,337, 1,234 |
| new | 121 | 270 | 2,460 | 956, 1,014, 1,006, 1,006 |
| old | 110 | 1,810 | 4,458 | 1,241, 1,245, 1,152, 1,273 |
| new | 93 | 316 | 2,264 | 1,116, 938, 982, 945 |

The five wakes fetched about 210 MB. This machine's disk reads over 1 GB/s, so slower disks should gain more.

There are two prices. A read no longer finds rot in another part of its pack, which is left to the scrubber, as it is with direct reads.
And we now build SeaweedFS from a patched copy. One thing is better: a pack whose three copies have each rotted somewhere still gives its intact frames.

Our first version left out the server's check in every try. `TestARuinedPackIsNotSearchedFrameByFrame` then failed, because no server said that its copy was ruined,
and the node went on halving its request. Now the second search, which follows any verdict of damage, has the servers check.

## Two gaps in the memory bound

Both were real. Each figure is from the new test, with its fix taken out and put back.

| gap | before | now | test |
|---|---|---|---|
| Fetched bytes waited in the heap for a stalled disk cache. The bound of 128 MiB counted each byte once, and the heap held it twice. | 99 MiB, after reading 48 with an engine of 32 | The cache of frames lends them up to half of its own room. Beyond that the writes are skipped. | `TestWhatWaitsForAStalledDiskCacheStaysWithinTheEnginesMemory` |
| A prefetch from a local server's files left all that it read in the page cache, charged to the node. | 32 MiB, after reading 32 with a budget of 4 | Those pages share the disk cache's part of `--node-memory`. | `TestPrefetchesLeaveNoMoreInThePageCacheThanTheBudget` |

Neither takes more from the guests. We did not use direct I/O for prefetches, because one request has up to 32 ranges, which the disk would then read in turn.
The price of the second is that a node no longer has the machine's spare RAM as a free cache of its store server. We have not measured that, nor a whole node's cgroup with store servers.

## Wrong guesses

- We expected to find a prefetch that used one copy, or that waited for each answer. It did neither.
- We expected the time to be in the node or on the link. The largest waste was on the servers' disks, where no counter of ours looks.
