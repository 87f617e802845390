# Reading packs where they are

2027-01-04. Status: in use.

An actor wakes on a machine that holds its packs, but the node still read them through that machine's store server, over HTTPS.
Now the node reads the server's files directly, and it puts up to 32 ranges in each request that does go to a server.
In one run on a busy machine, a wake's p50 fell from 499 ms to 290, and its CPU time by about a third.

    go test ./internal/storage/store/replica -run NONE -bench Scattered
    go test ./test -run TestActorsWakeBesideTheirPacks

## The problem

An actor wakes on a machine that holds its packs, but the node still asked that machine's server for them, over HTTPS.
That took about 450 µs a read, against 130 µs from a folder. SeaweedFS also reads a whole pack (a *needle*, in its words) at the first touch,
and 64 KiB for each 4 KiB after that, to check its CRC. We check every frame anyway. On a quiet 8-core machine,
`torpor bench full --actors 1 --wakes 24 --rate 0 --tiers store` gave these times, in ms:

| | p50 | first wake | `--scatter` (3,500 reads) | `--node` |
|---|---|---|---|---|
| one node, with a folder as its store | 211 | 369 | 557 | 781 |
| four nodes, with store servers | 266 | 691 | 1,195 | 991 |

## Direct reads

As in HDFS's short-circuit reads, the node reads the server's files itself (`seaweed.Files`). A direct read never causes an error.
Whatever it cannot find or check is asked of the servers, so it needs no agreement with a vacuum.

- **The node keeps no copy of the index.** We meant to keep a map for each volume, and follow the end of its `.idx`. But a million packs are
  only 8,192 rows a volume, and searching all of them takes 25 µs (`BenchmarkLastRow`). So we remember 16,384 rows, each
  with its index's inode, size and time, and search again when those change. A deleted pack is then gone at once, too.
- **The node keeps no files open.** An open file would keep up to 32 GiB on the disk after a vacuum, and something would have to close it. Each read opens two files.
- **A hung disk must not hang a wake.** A plain `pread` cannot be given up, so it would hang a wake that two other machines could serve. A goroutine and
  a timer for each read are the very cost that we set out to avoid. So the caller reads only what needs no disk (`RESOLVE_CACHED`,
  `cachestat`, `RWF_NOWAIT`). The rest goes to one of at most 64 goroutines, and gets 100 ms.

## Several ranges in a request

`BenchmarkScattered` reads 32 pages of each of 64 packs, from the page cache, with 48 requests open. CPU is that of
client and server together. The machine had 32 cores and a load of 55, so trust CPU more than time.

| | requests | p50 ms | CPU ms |
|---|---|---|---|
| one range a request | 2,048 | 73 | 695 |
| whole packs, which is 32 times the bytes | 64 | 60 | 647 |
| 4 ranges a request | 512 | 24 | 297 |
| 16 ranges a request | 128 | 39 | 133 |
| **32 ranges a request** | 64 | 24 | 113 |
| **direct reads,** one range at a time | | 10 | 31 |

So the node puts up to 32 ranges, and 512 KiB, in a request to a store that can take them (a `store.Gatherer`). A folder gains nothing by it, and S3 takes
one range a request, so neither does this. A batch keeps the ranges that were first planned, because planning it afresh would allow 64 KiB more waste in each.

## From end to end

We ran four nodes with `--scale 0.25` and 16 wakes, once for each row, on the same machine at a load of 20 to 35:

| | p50 ms | first wake | CPU ms a request | CPU, first wake | requests | direct |
|---|---|---|---|---|---|---|
| before | 499 | 1,425 | 1,599 | 2,650 | 345 | 0% |
| **after** | 290 | 597 | 1,098 | 1,200 | 249 | 100% |
| after, with packs spread evenly | 301 | 694 | 1,197 | 1,560 | 250 | 68% |

With `--scatter` the load swung between 12 and 340, and the times say nothing: "before" gave 725 and 400 ms, "after" 789 and
a run that did not report within its minute. CPU a request was 2,536 and 2,259 before, 2,002 with ranges alone, and 1,845 with both.
At that scale the pager loads all of memory, so the reads were hardly scattered. It still needs a run at full size on a quiet machine.

## The alternative: spread packs evenly

An actor's packs normally stay on one *group* of machines. The last row spreads them, by hashing each pack's name in place of its owner. That costs little in this run, because three servers of four have any
pack, and loopback has no delay. But the share that is local falls as 3/N, and nearly every wake would then wait on the network,
where [our early experiments](early-experiments.md) took 2 s for a Node.js heap at a round trip of 3 ms. Spreading would win when one actor needs more than three disks' bandwidth.
We keep the groups, and have not compared the two over a slow network.

## Does an actor wake in its group?

A new actor did, and so did a cold one. But the router asked an actor's last node first, wherever that was. So an actor that had once
been pushed out of its group stayed out, even when that node had lost its copy. Passing such a node over would waste a frozen sandbox or a warm cache,
and only the node knows if it has one. So the last node is still asked first, but with the flag `IfWarm`. If it has neither, it turns the attempt back.
`TestActorsWakeBesideTheirPacks` passes with 4 nodes and with 8.

`torpor_stray_wakes_total` counts wakes outside the group. Under `packed`, with 4 nodes and 144 actors on 12 workers
that served 24% of the time, it counted 12 of 535, where chance gives a quarter. It has not been measured with busier workers.

## What failed, and what is left

- `bench storm --store-rate` caps what the servers send, and direct reads go round that cap. So it now runs with `--direct-reads=false`.
- The first test of vacuum with rot waited for a vacuum that never came. The server had hung up on a rotten needle,
  so `Store.Delete` passed it over, as it may, and there was no garbage. The test now deletes on that server itself.
- With every store server dead, an actor whose caches were dropped still woke, from the servers' files. The answer was right, but
  the actor could never have saved. The manifest, one read in 500, is now always asked of a server, so such a wake waits.
- A direct read meets rot only in its own frames. Rot elsewhere in that copy waits for the scrubber.
- The hung disk in the test is a pipe. On a real one, the kernel's read-ahead could still block a caller.
- Direct reads took their turn in `store.Ordered`, though they use no link. [They no longer do](admission.md).
