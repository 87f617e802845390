# What we measure ourselves against

A latency alone does not say whether the design earns its complexity. So `torpor bench full` has a rival, stock gVisor with
whole images, and a bound, the floor. Every figure here is from one run of a few wakes, on 32 cores with a load
average above 100. They show where to look, and are not results.

## A fair peer

Agent Substrate runs `runsc checkpoint`, ships the image's folder through an object store, and runs `runsc create` and
`runsc restore -background`. Our early experiments had warned us not to scorn that: with a 400 MiB image already in local RAM,
stock gVisor woke in 105 ms, and our pager in 126 ms. All that we can win is the transfer.

| choice | we took | and not | because |
|---|---|---|---|
| the guest's files | an overlay in memory, inside the image | the default overlay in a host file | a restore would write 1 GiB to disk |
| staging | tmpfs, filled through a mapping | a folder on disk, or `write` | the disk would be crossed twice, and `write` admits one thread to a file |
| transfers | 16 objects of 4 MiB at once | one stream | our own wakes read in parallel |
| the sandbox | made before the clock starts | made on demand | ours come from a pool |
| compression, checksums | none | | the data cannot be compressed; checks would only slow it |
| the store | the cluster's, through our own client | one of its own | the same disks, copies and syncs |

These were chosen by reasoning; we timed only the column that we took. Its objects have an owner that the registry
does not know, so the collector spares them. The owner is drawn until one copy is on the benchmark's machine, as a Torpor wake usually finds.

| actor | store | wake p50, ours / peer (ms) | pause p50 (ms) | stored (MiB) |
|---|---|---|---|---|
| 142 MiB | 4 servers | 608 / 392 | 152 / 663 | 9.4 / 159 |
| 214 MiB | a folder | 526 / 326 | 99 / 402 | 9.0 / 234 |
| 1,424 MiB | a folder | 530 / 1,751 | 93 / 3,520 | 8.0 / 1,507 |

**The peer wakes a small actor faster than we do,** when the store gives 1 GB/s. At full size we were 3.3 times faster, short
of the 5 that we aim for, and stored 189 times less. Our time hardly depends on size. Of the 530 ms, 400 were in the guest, against 40 warm.

## Tiers that were not what they said

A fifth of each request's memory, and nearly all of its files, are new to it. After the `store` phase had dropped the caches, the
`disk`, `memory` and even `running` phases went on fetching from the store, so the "warm time" was not warm.
More warm-up requests would not do: at 50 files a request, 20,000 take thousands. So each actor now reads all of its data first, and those phases fetch
0.0 MiB. The `disk` phase also read the node's cache out of the page cache, so we evict that too.

That showed something. At full size the floor was 65 ms (26.7 MiB at 1.1 GB/s, and 40 ms warm), and we were 8.2 times above it.
A wake from `disk` still took 433 ms against the store's 530, and took 380 ms for a small actor with a warm page cache.
So on one machine, most of a wake is not spent on getting bytes from the store.

## A saturated store

| way to cap it | verdict |
|---|---|
| a limiter in our own store client | a knob in the product for a benchmark's sake, and the system would see no real queue |
| a cgroup's `io.max` | it misses reads from the page cache |
| **`tc tbf` on each server's interface, in the run's own namespaces** | chosen: the queue is in the network, and goes when the namespaces do |

We first took "what the cap allows" to be the cap over what an uncapped cold wake fetches. In two runs of one storm that was
6.2 and then 18.8 MiB, for 3.8 MiB touched, and the more wasteful run scored better. So the report also counts by the bytes touched.

| 3 nodes of 1 worker, 30 cold actors in 10 s, 6 MB/s | link busy | goodput, by bytes fetched | by bytes touched | refusals, and how many were late |
|---|---|---|---|---|
| first run | 88% | 13% | 8% | 158, 0 |
| second run | 90% | 32% | 6% | 192, 0 |

The link is full and little of it becomes answers. In the second run's first 20 s there were 75 hedges for 104 reads: when every
server is slow, a hedge only takes bandwidth from another read. A cold wake held its worker for 12 to 37 s, so bystanders were refused too.
