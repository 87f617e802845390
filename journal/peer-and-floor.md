# What we measure ourselves against

2027-01-04. Status: in use. Its figures are from before any work on speed, and [baseline](baseline.md) has later ones.

A latency alone does not say whether loading by the page is worth its complexity.
So the benchmark also times unpatched gVisor with whole images (the *peer*), and the least time that a wake could take (the *floor*).
At full size we were then 3.3 times faster than unpatched gVisor, against a target of 5, and took 8.2 times the floor.

    sudo bin/torpor bench full --tiers store --peer
    sudo bin/torpor bench storm --store-rate 10

The floor is the time to fetch only the bytes that a request touches, plus the time of that request when no wake is needed (its *warm
time*). Every figure here is from one run of a few wakes, on 32 cores with a load average above 100. They show where to look, and are not
results.

## A fair comparison with unpatched gVisor

Agent Substrate, another runtime for actors, runs `runsc checkpoint`, ships the image's folder through an object store, and runs
`runsc create` and `runsc restore -background`. [Our early experiments](early-experiments.md) had shown that this can be fast. With a
400 MiB image already in local RAM, stock gVisor woke in 105 ms, and our pager in 126 ms. All that we can gain is the time of the transfer.
We made these choices for unpatched gVisor:

| choice | we took | and not | because |
|---|---|---|---|
| the guest's files | an overlay in memory, inside the image | the default overlay in a host file | a restore would write 1 GiB to disk |
| staging | tmpfs, filled through a mapping | a folder on disk, or `write` | the disk would be crossed twice, and `write` admits one thread to a file |
| transfers | 16 objects of 4 MiB at once | one stream | our own wakes read in parallel |
| the sandbox | made before the clock starts | made on demand | ours come from a pool |
| compression, checksums | none | | the data cannot be compressed; checks would only slow it |
| the store | the cluster's, through our own client | one of its own | both systems then use the same disks, copies and syncs |

We chose by reasoning, and timed only the choices that we took. The images' objects have an owner that the registry does not know, so the
collector does not delete them. The benchmark draws owners at random until one copy falls on its own machine, since a Torpor wake usually
has a local copy too.

| actor | store | wake p50, ours / unpatched (ms) | pause p50, ours / unpatched (ms) | stored, ours / unpatched (MiB) |
|---|---|---|---|---|
| 142 MiB | 4 servers | 608 / 392 | 152 / 663 | 9.4 / 159 |
| 214 MiB | a folder | 526 / 326 | 99 / 402 | 9.0 / 234 |
| 1,424 MiB | a folder | 530 / 1,751 | 93 / 3,520 | 8.0 / 1,507 |

**Unpatched gVisor wakes a small actor faster than we do,** when the store gives 1 GB/s. At full size we were 3.3 times faster, short of the
5 that we aim for, and stored 189 times less. Our time hardly depends on size. Of the 530 ms, 400 ms were in the guest, against a warm time
of 40 ms.

## Phases that did not measure the tier that they named

A fifth of each request's memory, and nearly all of its files, are new to it. After the `store` phase had dropped the caches, the `disk`,
`memory` and even `running` phases went on fetching from the store, so the "warm time" was not warm. More warm-up requests would not do: at
50 files a request, it takes thousands of requests to read 20,000 files. So each actor now reads all of its data first, and those phases
fetch 0.0 MiB. The `disk` phase also read the node's cache out of the page cache, so we evict that too.

With that corrected, we could compare the tiers. At full size the floor was 65 ms (26.7 MiB at 1.1 GB/s, and 40 ms warm), and we were 8.2
times above it. A wake from `disk` still took 433 ms against the store's 530, and took 380 ms for a small actor with a warm page cache. So
on one machine, most of a wake is not spent on getting bytes from the store.

## A saturated store

| way to cap it | verdict |
|---|---|
| a limiter in our own store client | a setting in the product only for a benchmark's sake, and the system would see no real queue |
| a cgroup's `io.max` | it misses reads from the page cache |
| **`tc tbf` on each server's interface, in the run's own namespaces** | chosen: the queue is in the network, and goes when the namespaces do |

*Goodput* here is the rate of answers, as a share of the rate that the cap allows. We first took that allowed rate to be the cap divided by
the bytes that a cold wake fetches with no cap. In two runs of one storm those bytes were 6.2 and then 18.8 MiB, for 3.8 MiB touched, and
the more wasteful run scored better. So the report also counts by the bytes touched.

| 3 nodes of 1 worker, 30 cold actors in 10 s, 6 MB/s | link busy | goodput, by bytes fetched | by bytes touched | refusals, and how many were late |
|---|---|---|---|---|
| first run | 88% | 13% | 8% | 158, 0 |
| second run | 90% | 32% | 6% | 192, 0 |

The link is full and little of it becomes answers. In the second run's first 20 s there were 75 hedges for 104 reads: when every server is
slow, a hedge (a second copy of a slow read, sent to another server) only takes bandwidth from another read. A cold wake held its worker for
12 to 37 s, so requests for other actors were refused too. [admission](admission.md) tells what we did about that.
