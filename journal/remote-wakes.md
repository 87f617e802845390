# Waking where none of the bytes are

2027-01-05. Status: in use. The target of 1.5 times the floor is missed.

A wake on a machine that holds none of an actor's packs waits for one small read after another, and each is a round trip.
We found that a store server also read a whole pack of 4 MiB for the first of those reads. It now reads only what is asked for.
And a fault now brings the 128 KiB around its frame, which more than halves the round trips of a workspace's slow wakes.
`full` still takes seven times its floor on our busy machine, and no way of fetching can bring it under 2.4 times.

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

These are medians of 17 wakes of one actor at its full size, before any change. The request touches 28 MB.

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

## A fault reads its region

A workspace's misses are not random. A frame of its heap takes about 10 KB, and the next fault often wants one that lies near it in the same pack.
Meanwhile the link is idle for most of each round trip. We replayed the faults of 11 wakes of the TypeScript workspace, and of 18 of `full`, against aligned regions of packs.
A cell gives the requests for each wake, and the extra MB. With no regions there were 106 requests, and 176 for `full`.

| region | workspace, at the first miss | at the second | at the third | `full`, at the first miss |
|---|---|---|---|---|
| 64 KiB | 67, 4 | 90, 2 | 99, 1 | 151, 10 |
| **128 KiB** | **54, 7** | 78, 3 | 91, 2 | 146, 19 |
| 256 KiB | 44, 12 | 67, 6 | 81, 4 | 143, 37 |
| 1 MiB | 28, 29 | 45, 18 | 59, 15 | 130, 137 |
| the whole pack | 15, 62 | 26, 45 | 35, 40 | 105, 440 |

So a fault on a compressed frame now reads the 128 KiB around it, into the disk cache. Nothing more is decoded or installed, so the guest takes no more RAM, and its working set learns nothing false.
`full` gains little for its bytes, and is left out because its pages are not compressed. A node reads at most four regions at once,
and none while another request waits for the link or the link is slow. If a region cannot be read, the frame is read by itself, and only that read can find it damaged.

We first fetched the region in the background, beside the fault's own small request. That takes two requests, and the guest's next fault can come before the region does.
Its 24 wakes, at a load of 160 to 250, were too few to judge, and we did not go on with it.

One TypeScript workspace then woke 217 times, and the node changed its rule at each wake. Both rules had the patched server. The tools were drawn at random,
so we group the wakes by their page faults, which regions do not change. Figures are means for one wake, at a load of 70 to 140.

| page faults | regions | wakes | faults | requests that were waited for | of those, in a row | wait for page faults, ms | MB for those requests | MB prefetched |
|---|---|---|---|---|---|---|---|---|
| under 100 | no | 34 | 46 | 42 | 21 | 126 | 1 | 21 |
| under 100 | yes | 36 | 36 | 27 | 12 | 85 | 3 | 16 |
| 100 to 399 | no | 43 | 213 | 116 | 55 | 410 | 2 | 43 |
| 100 to 399 | yes | 46 | 198 | 82 | 40 | 370 | 8 | 41 |
| 400 or more | no | 31 | 1,086 | 456 | 267 | 1,616 | 6 | 85 |
| 400 or more | yes | 27 | 963 | 202 | 110 | 954 | 21 | 79 |

The wait for page faults had a p50, p90 and worst of 362, 1,618 and 3,717 ms without regions, and 314, 1,045 and 1,760 with them.
The wakes without regions happened to draw a fifth more faults, so part of that gap is luck. For each fault, the slow wakes waited a third less, and the others hardly less.
One request took 3.8 ms in place of 3.4. Regions of 256 KiB took 5.1 ms in 15 wakes, and spared too few requests to pay for that.
We stopped that run before the benchmark checked its answers.

A whole run with regions, of 20 wakes at a load of 25 to 60, had no wrong answer. The time added to a tool's warm time was 298 ms at p50, 1,342 at p90 and 1,836 at worst.
An edit, which uses the language server, took 1,513 ms at the median, and takes 171 when it is warm. `git` took 222 against 44.

**We have no exact floor for a workspace,** because the benchmark does not count the bytes that a real tool touches. But an edit touches [about 160 MiB](wakes-from-packs.md),
which would take 840 ms on this link even if it were not compressed. That floor is generous, and the edit takes 1.5 times as long. By the compressed bytes, the target is missed.
What is left is mostly the prefetch: 42 MB on average, which is 210 ms of this link, and 80 MB in the slow wakes. It fetches whole frames for the pages that it wants, and we have not looked at how many of them the guest uses.

## Where `full` stands

With both changes, 16 wakes at the full size took 1,260 ms at the median and 1,563 at worst, at a load of 60 to 100. That is 7 times the floor of 180 ms.
Before, they took 1,470 and 1,834, but at a load of 180, so the pair proves nothing. The counts did not change: 143 round trips in a row, and 43 MB.
The actor's first wake took 6.9 s, against 4.3 before. Its reads took twice as long as the later wakes' did. Tests were running beside it, and we did not find the cause.

## Two gaps in the memory bound

Both were real. Each figure is from the new test, with its fix taken out and put back.

| gap | before | now | test |
|---|---|---|---|
| Fetched bytes waited in the heap for a stalled disk cache. The bound of 128 MiB counted each byte once, and the heap held it twice. | 99 MiB, after reading 48 with an engine of 32 | The cache of frames lends them up to half of its own room. Beyond that the writes are skipped. | `TestWhatWaitsForAStalledDiskCacheStaysWithinTheEnginesMemory` |
| A prefetch from a local server's files left all that it read in the page cache, charged to the node. | 32 MiB, after reading 32 with a budget of 4 | Those pages share the disk cache's part of `--node-memory`. | `TestPrefetchesLeaveNoMoreInThePageCacheThanTheBudget` |

Neither takes more from the guests. We did not use direct I/O for prefetches, because one request has up to 32 ranges, which the disk would then read in turn.
The price of the second is that a node no longer has the machine's spare RAM as a free cache of its store server. We have not measured that, nor a whole node's cgroup with store servers.

## Faults

`torpor verify rot cut-store --direct-reads=false` sends every read through a server, while one has flipped bits or is cut off. Both scenarios passed, in their one run.

## Wrong guesses

- We expected to find a prefetch that used one copy, or that waited for each answer. It did neither.
- We expected the time to be in the node or on the link. The largest waste was on the servers' disks, where no counter of ours looks.
