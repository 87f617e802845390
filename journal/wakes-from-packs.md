# Where a wake from packs waits for memory

2027-01-05. Status: in use.

We traced the wakes that miss their targets: the language server's, `full --scatter` and `full --node`. Two stalls that were the node's own are gone.
Loading whole frames, loading all of memory sooner, and loading it from the start all lost: they load more, and the answer comes no sooner.
The targets for the p99 are still missed. What remains is hundreds of small reads, one after another, each with two thread wake-ups.

    sudo bin/torpor bench workspace --kinds typescript --tiers store -- --deny-egress 0.0.0.0/0
    sudo bin/torpor bench full --scatter --tiers store -- --deny-egress 0.0.0.0/0

All figures are from a shared virtual machine of 32 cores, with a load of 25 to 200, whose one disk others were using too.
The benchmark had seven cores unless a table says otherwise, and its store was a folder. The builds logged each fault, read and stream,
and left out the floor and the final audit. Every answer was checked, and none was wrong. Trust the counts more than the times.

## What the traces showed

**A scattered guest makes 1,210 faults in turn, and each takes about 290 µs.** These are medians for one actor, at a load of about 25.

| part of one fault | µs |
|---|---|
| the file is opened, and 8 KiB are read from the disk | 125 |
| the rest of the node's work | 70 |
| the guest's thread wakes, works for a moment, and faults again | 95 |

The node's part has no hot spot. Of the CPU time in serving a fault, 13% notifies the virtual disk, 10% opens the file, 10% installs the page,
9% allocates, and 6% derives the key. To remove all that we could would save about a tenth of a fault, and at that load the target needs a third.

**A wake of the language server takes 620 to 780 ms, where the warm call takes 150 to 170.** The restore takes 80 to 100 of that.
The guest touches about 160 MiB, and its 740 to 810 faults wait 290 to 400 ms in all. Another 100 ms or more are not assigned.
They include a minor fault for each page that is touched, which is 18% of the sandbox's CPU time in these cycles.

**`full --node` makes 450 faults at 0.4 ms each,** after a prefetch of 78 MiB that takes 80 to 110 ms. It had no full collection in 70 wakes.
One would touch 370 MiB. That takes 270 ms to read at this disk's 1,430 MB/s, and the collection itself takes 350 ms when it is warm.

**`full` makes about 100 faults and 130 reads of its disk from the store.** From `disk` it makes 100 faults at 0.3 ms, and 47 reads at 0.4 ms.

## What we changed

| stall | before | now |
|---|---|---|
| The node emptied its own page tables for the memory file, and no page could be installed meanwhile. It did so in every 256th fault, in each wide one, after each stream, and in each pause | 23 to 78 ms in a wake of the language server, and once 271 | It does so in the background, a second after it has installed a page |
| A wake's first fault made the matcher of [earlier stays](matched-working-sets.md) | about 8 ms in each wake of a workspace | It is made while the sandbox is restored |

The price of the first is that the node's resident size counts a guest's new pages for up to a second. They take no more RAM.
Both gains are smaller than this machine's noise, so we have not seen them in a whole wake's time.

## What lost

### Whole frames, and an earlier fill
A frame of 16 pages is decoded whole, but a load installs only the pages that it was asked for. The others wait in the node's RAM cache, and many faults
are for those. A stream also decodes such frames before it lets a fault have any of them. So [we tried](wakes-from-packs/whole-frames.patch) installing
every live page of each frame. The same patch loads all of memory after about 500 faults in place of 3,500, if the memory compresses as a real heap does.

Separate runs differed by a factor of two, so the node changed its rule at each wake. These are 24 wakes of the language server for each rule, from two runs.
All four rules had the first change above.

| rule | whole time, p50 (mean), ms | faults | their wait, ms | MiB loaded |
|---|---|---|---|---|
| as it is | 705 (745) | 774 | 343 | 328 |
| whole frames | 752 (782) | 883 | 387 | 404 |
| whole frames, and the earlier fill | 696 (753) | 508 | 307 | 605 |
| the same, decoding on five of the seven processors in place of three | 733 (719) | 452 | 274 | 606 |

The dev server's wakes took as long as before, and loaded 113 MiB in place of 57. The compiler's took 598 to 696 ms against 738,
but the rules met different amounts of the language server's background collection, so we do not trust that.

One part did work. Faults that waited for a stream's decoding cost 64 ms of an average wake, and 19 with whole frames. But a fault that needs no stream
took 0.35 ms in place of 0.23, since each now decoded a frame. Whole frames for streams alone may be a gain. We have not tried that.

### All of memory from the start
We made the scattered guest stream all of its memory as soon as its prefetch had ended. This is one run of 20 wakes for each rule, at a load of 95 to 200.

| rule | p50, worst (ms) | MiB fetched | CPU, ms | pause p50, ms |
|---|---|---|---|---|
| as it is | 970, 2,411 | 49 | 1,124 | 148 |
| all of memory | 824, 1,498 | 495 | 2,504 | 327 |

The faults fell to about 50, but each waited 5 to 12 ms behind the stream. Three such wakes a second would need more than the disk's 1,430 MB/s.

### Other rules for guessing
We recorded the order in which the three workspaces touch their pages, in 50 stays each, and replayed it against a model of faults and streams.
The model was a throwaway. It promised that the earlier fill would take the language server's wait from 411 ms to 275, which did not happen.
It gave each of these less than a tenth, so we built none of them:

- loading the 128 KiB or 256 KiB around a fault in the background;
- moving the part of a stream that is near a fault to its front;
- matching an earlier stay on a quarter of the evidence;
- keeping, after a match, the misses that it does not explain.

A stream of twice the speed gave a quarter. Half of a stream's CPU time is zstd, and a quarter is `UFFDIO_COPY`.

## Where it stands

Six actors woke three times a second, 60 times in each run, on 16 cores. The old code was not run beside these.

| workload | load on the machine | p50, p99 (ms) | target for the p99 | mean time of a small read, ms |
|---|---|---|---|---|
| `full` from the store | 45 to 80 | 336, 637 | 200 | |
| `full` from the store | 20 to 30 | 156, 1,041 | 200 | |
| `full` from `disk` | 45 to 80 | 149, 204 | 150 | |
| `full --scatter` | 80 to 95 | 864, 2,213 | 500 | 0.40 |
| `full --scatter` | 15 to 20 | 342, 524 | 500 | 0.14 |
| `full --node`, beside a build and `torpor verify` | 95 to 150 | 5,772, 9,162: it fell behind | 500 | 1.0 |
| `full --node`, as others' work ended | falling from 130 | 361, 478 | 500 | 0.41 |

The run of `full` with a p99 of 1,041 also had a pause of 963 ms, where the median was 52. We did not find why.
The better run of `full --node` is under 500 ms, but each actor woke only ten times, which is too few for a full collection. Its first wakes took 1.3 s.

The TypeScript workspace was given the language server in four wakes of nine, and no test runs, which is harder than the benchmark's mix.
Each run had 27 wakes. The two rows at a load of 25 ran at the same time, on seven cores each.

| code | load on the machine | added p50, p90, worst (ms) | wait for faults in a wake, mean, ms |
|---|---|---|---|
| old | 80 to 105 | 486, 780, 1,064 | 233 |
| old | 95 to 130 | 855, 1,484, 2,271 | 223 |
| old | 25 | 171, 452, 494 | 179 |
| new | 25 | 171, 398, 966 | 158 |
| new | 60 to 75 | 212, 444, 664 | 133 |

So the machine's load decides more than our changes do. When it is nearly quiet, the old and the new code both meet the targets for the p50 and the p90.

## Wrong guesses
- We thought that a guest would finish soon after all of its memory had arrived. But the stream of 500 MiB takes 300 ms, and the language server ran for another 170 after it.
- We suspected a trip to the store server in each fault. A pack on the same machine is already read from its file.
